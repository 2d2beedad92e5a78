# Fresh manifests of 256 shards

[spec/version-4.md](../spec/version-4.md#checkpoint-and-report) has the rules. [settled-gaps.md](settled-gaps.md) covers the other half of the new checkpoint.

## Problem

A complete result needs every shard to be at most 8 s old, so the slowest of 86 cohorts, and every missed manifest, count. A model had predicted 5% stale time at 256 shards,
and under 0.01% with eager backups and one aggregate signature. Real code was far worse than that, before and after those two changes.

## Method

`TestLargeManifestsAreRarelyStale` runs the real reporters and certifiers in virtual time: 202 seats, of which 20% are silent, in five regions, with uplinks of 2, 10 and 50 Mbit/s (weights 1, 4, 5)
and 0.2% datagram loss without repair. Every cohort is replaced every 5 minutes, and also holds 8 unsplit topics. *Stale* is the share of time in which the best manifest of three random honest members
is over 6.6 s old, which leaves 1.4 s for the replicas.

Signatures are stubbed and their CPU time is charged, because a slot would otherwise take 10 CPU-seconds. **The shard cohorts' own rounds and the 1.4 s are modeled**, and root members carry no other traffic.
Copies of a proposal that arrive before the first is verified are charged again, which overstates the CPU time.

```sh
MANIFEST_RUN_COUNT=4 MANIFEST_FIRST_SEED=300 go test -tags long -v -run RarelyStale ./internal/protocol/cohort/manifest   # 1,040 slots per run
```

## Result

| Shards (cohorts) | Version 3: proposal; stale | Version 4: proposal; stale | Age at a member: p50; p99; max | Slots of version 3; 4 |
|---|---|---|---|---|
| 64 (64) | 23 kB; 1.5% | 8.5 kB; 0 | 2.8; 4.1; 5.4 s | 832; 4,160 |
| 130 (72) | 34 kB; 7.1% | 14 kB; 0 | 3.0; 4.3; 6.4 s | 832; 4,160 |
| 256 (86) | 92 kB; 76% | 23 kB; 0 | 3.3; 4.7; 6.5 s | 832; 12,480 |

The seeds of version 4, from 300, were not used for tuning. The ages at 256 shards are the worst of three batches. The highest ones are close to the limit of 6.6 s, so longer runs will not stay at 0.

Each change alone, at 256 shards, over 832 slots. The base has the rules of version 3 and the new checkpoint. Such short runs resolve only large differences.

| Change | Proposal | Stale | Proposals per slot |
|---|---|---|---|
| Base: the leaf root, and the digest of the rest | 41 kB | 14.9% | 0.99 |
| Aggregate, without repeated paths and with a timeout for its length | 23 kB | 1.0% | 1.23 |
| Eager backups | 41 kB | 11.5% | 1.18 |
| Turns start on the last report | 41 kB | 10.7% | 0.90 |
| Three relays per 24 seats, in different orders | 41 kB | 6.1% | 0.99 |
| Six senders per report | 41 kB | 23.9% | 0.94 |
| Retransmission as soon as votes stop | 41 kB | 7.2% | 1.04 |
| Aggregate and eager backups | 23 kB | 0.17% | 1.95 |
| All of the above (3,328 slots) | 23 kB | 0.047% | 1.26 |
| And overtaking slow coordinators (the same slots) | 23 kB | 0 | 1.35 |

We did not find out why six senders alone measured worse; the variants draw different root cohorts. With the aggregate, eager backups, the later start and three relays, they lowered the p99 age
from 5.46 to 4.82 s and the proposals from 1.33 to 1.18. They cost a root coordinator half as many reports again.

## Decisions

**A leaf root.** The model assumed 35 bytes per shard. A shard has two hashes, and its path passed every other topic of its cohort: 36 bytes per level, and anyone can choose topic IDs that add levels.
Giving the leaves of split topics their own first key bit would have made every index key depend on the protocol version. A second root costs 32 bytes in the lookups of a cohort that has such leaves.

**No encodable short form.** A checkpoint that passed its leaf root off as its root would prove every unsplit topic empty. Only the aggregate's decoder creates checkpoints without a root, and it refuses any report that would need one.

**Start on the last report.** At half a slot, some of 86 reports were always missing, so each manifest was a slot older than necessary. Shards that missed two slots are not awaited, or one stalled cohort would delay all manifests.

**Overtake slow coordinators.** Our first run, of 1,664 slots, passed with 0.004%. A run of 12,480 slots then showed 0.036%. Nearly every trace had two or three coordinators with 2 Mbit/s in a row, whose turns take 2 to 3 s,
and faster backups waiting for each. Coordinators now time each other's turns. That needs no claim about an uplink, and also covers liars that abandon their proposals. One whose own turn was slow waits for all, or a slow cohort would get 12 proposals per slot.

**Wait only for the own slot.** After that change, 12,480 slots gave 0.004%, but the long test's 2,080 gave 0.012%. Its stale periods followed the start of a root cohort, which has no ratings yet and decompresses keys.
There, backups waited for the previous slot's proposals until their own slot had ended without any. They now ignore those, which took two batches of 4,160 slots from 0.006 and 0.010% to 0.

**The format is not enforced.** A check that a checkpoint has the format of its cohort's version adds nothing, because every quorum has an honest signer, who signs only that format.

## CPU time of a root member

`BenchmarkVerifyProposal`: 64 cohorts of 202 seats with 40 absent signers, three runs on a shared, busy Xeon without steal time.

| | ms per slot |
|---|---|
| Separate signatures | 41, 41, 42 |
| Aggregate | 32, 27, 25 |
| of which Miller loops; hashes to the curve; sums of the absent keys; decoding, paths and the index | 15; 6; 5; 1 |
| Floor: one Miller loop and one hash per cohort | 21 |

Distinct keys and messages need their own Miller loops, so only fewer cohorts or a second tier would lower the floor. A member remembers the claims that an aggregate proved, so a backup's proposal of the same reports costs no pairing.
A coordinator subtracts the signatures that it has verified. It still verifies each cohort's report singly on arrival, and a new member still decompresses the absent signers' keys in its first slot.
