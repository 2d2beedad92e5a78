# Sample proofs and public draws

## Problem

Voters must be able to check how a quorum was chosen, without trusting its organizer. A transcript of a lookup
shows that the members follow from a seed, but the seeker picks that seed. At 20% attackers, one 50-member sample
in 69 is captured, so an organizer finds such a seed in about 69 lookups.

## What an organizer could choose

These were found by listing each input of the selection, not by measurement. Each has a test.

| freedom | closed by |
|---|---|
| the seed | a public seed that appears after a published commitment |
| the snapshot, of which a cohort certifies several per round | the digest covers the checkpoint and the manifest |
| the count or the filter: excluding any ID changes a stratified selection | the digest covers both, so `snapshot` takes them and `draw` does not |
| the time at which leases are judged, which removes members as expired | a draw uses the snapshot's time; a live sample may be at most 60 s later |
| presenting a live sample that has the published digest and the public seed | `--digest` accepts only draws and snapshots |
| a file with both `providers` and `Providers`: Go's decoder takes the last, `jq` the exact name | repeated and upper-case keys are rejected |

The last two were missing from the first design. The spelling of the seed remains a freedom unless it is
announced with the digest; the manual says so.

Servers keep a snapshot for 20 s, far less than the wait for a public seed. The organizer therefore downloads the
whole topic, and the draw is offline.

## Format

JSON claims around one binary evidence field, rather than all CBOR, so that people and scripts can read the
member list. The price is that every readable field must be checked. The verifier derives each claim from the
evidence and compares; a test alters each field of each kind of document. The proof of a 50-member sample from
16 shards with 40-seat cohorts measured 37 kB.

Only complete samples have proofs. A proof of a partial one would lend authority to a result that may be biased.
