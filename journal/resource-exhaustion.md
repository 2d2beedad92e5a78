# Bounds that a liar could exhaust

## Problem

The lying behaviors in the scenarios forge, withhold and flood. A reading of the code asked a
different question: which *valid* input occupies something that honest peers need? Each finding
below was reproduced in a unit test before it was fixed. None was run against a whole network.

| Input | Before | Now |
|---|---|---|
| a ticket whose signature has 1 MiB of padding | verified; members store and relay tickets verbatim | a ticket must equal its deterministic encoding |
| a 1 MiB response of null headers | 232 MiB allocated, and every call accepted 32 MiB | rejected; calls accept 1 MiB unless they transfer a state |
| a block with junk before the honest batches | accepted; the ledger skips those batches, and the mempools drop them | `ProcessProposal` rejects it |
| 131,072 claims, each sent to one authority | that authority's further votes were ignored | a full vote table is cleared |
| one key that checks in from 600 ports in a minute | 600 probes | 7 probes |
| no block for 30 minutes | the next cohorts were drawn from the old roster | departures are removed first, unless the header would expire |

## A flood of writes

We had listed a full write queue as a loss of availability. It is worse: honest renewals are refused, their leases lapse, and
complete samples then hold only the flooders. With one queue of 8,192 entries, 2,048 keys did that.

| Order of pending entries | Outcome, in virtual time |
|---|---|
| Arrival | a renewal is refused while the queue is full |
| Age of the held record | not built: a key has 64 topics, so it gains no keys |
| Time since the key's last write, divided by its pending entries | 300 keys starved a renewal. Writes were noted when the queue was pruned, and a key that replaced its backdated entry first was never noted. |
| Writes noted at the vote; round-robin by key; a limit per class | 4,800 keys delay a renewal by 86 s, or by 162 s across a handover, which forgets the writes |

The price is that a burst of idle keys now goes before an earlier renewal, once per key: 1,500 keys delayed one by 15.6 s instead
of 0.6 s. Against default leases the tolerated flood grew only from about 2,000 to about 3,000 keys, since a cohort
saves under 100 records per second. Admission remains the real defense.

Two further defects appeared in review. A provider that signed its stalled record again lost its turn. And one lying proposer
could keep all proposals at a third of their size by delaying extra decisions: with 3,500 keys a renewal took 179 s, and 72 s
once late decisions counted only in the absence of prompt ones.

## Wrong assumptions

- "A field of type `[64]byte` bounds its encoding." The CBOR library truncates a longer byte string
  without an error. This matters only where encoded bytes are kept, as tickets are.
- "A full table may refuse new entries." That lets whoever filled it decide what is refused.
- The point at infinity was expected to pass as a seed share, through the pairing library's
  batch inversion. The library's source handles that case.

## Options not taken

- A length limit on tickets would have to allow 64 authorities, or about 30 times a typical ticket.
- Evicting only the oldest votes needs an ordered structure in the replicated state. Peers repeat a
  lost claim within seconds, so clearing the table is enough.

## Remaining

A state transfer may still be 32 MiB, and decoding it can allocate several times as much.
