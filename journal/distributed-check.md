# Checking a large run where it ran

## Problem

A run of `meshwork-target` has 240 hosts, 300,000 providers and 10 million lookups, and its machines are paid for by the minute.
Earlier runs checked the lookups of only 7 hosts. With 150,000 providers the merged ground truth had 151 MB, each host would have
to receive all of it, and one `tally` took 27 s on two cores. At the target, three costs grow further:

- the ground truth, which every host decodes from JSON;
- one signature verification per distinct returned record, of which each host sees hundreds of thousands;
- one pass over a topic's providers for each pair of a lookup's first and last second.

## Changes

| Change | Gain |
|---|---|
| Extracts hold parsed fields in place of records' bytes, as a zstd-compressed gob | 29 MB in place of 151 MB for that run. Hosts read the extracts in parallel, so the merge step is gone |
| The issuing host verifies each signature, and the others match the fingerprint | each host verifies its own 5,000 records, in place of every record that its lookups return |
| A population is a 16-second baseline plus the providers whose state changes within it | about 50 passes over the topic in place of 1,000 to 4,000 |
| A table of each position's first provider | no binary search per shard and lookup |
| `report` decodes tallies and computes populations on all cores | 240 tallies: 51 s before and 24 s after, on two cores that another run shared; the CPU time stays near 45 s |

The first four were timed only together, on two cores of a shared machine, once each:

| Input | Step | Before | After |
|---|---|---|---|
| Recorded run, 150,000 providers | `tally` of one host | 26.9 s | 4.8 s |
| | `report` of 7 tallies | 34.2 s | 4.8 s |
| Synthetic, 300,000 providers and 240 extracts (61 MB) | `extract` of one host | | 0.7 s |
| | `tally` of 42,000 lookups | | 17 s, 32 CPU-s, 2.0 GiB |
| | `report` of 240 copies of that tally | | 24 s, 42 CPU-s, 1.5 GiB |

On the recorded run, the old and new `tally` and `report.json` agree in every field, to a relative error of 1e-9.

## What the check still assumes

A returned record that has the fingerprint of an issued record is taken to be that record. `unknown_record`, and the table of distinct
records, already assumed this. Any other record is verified where it was returned, and so is an issued one whose signature is invalid.

## Rejected

- Checking at one place: a host's histories take 460 MB in the synthetic run.
- Keeping JSON lines without the records' bytes: estimated at twice the size, and the decoding would remain. Not built.

## Found on the way

The checker looked for a record's tags at their offset in the first format, so it saw none in `cohortnet/r2` records. A lookup with a
required tag would have been reported as `malformed_result`.
