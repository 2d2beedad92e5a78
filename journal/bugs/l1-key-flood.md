# Row 1: a flood of admitted keys stalls a cohort on packed machines

**Found by** an earlier audit. With 16,000 flooding keys, 18% of the lookups were complete on 96 cores.

| Situation | Run | Verdict |
|---|---|---|
| The flood exhausts a shared CPU | simulation, 20 seats on 0.15 cores: a lookup failed in 1 of 4 seeds with 100 keys, and in 3 of 4 with 300 | open |
| The collapse sustains itself | see [B4](b4-cohort-stays-down.md); serial rounds do not reduce the calls of the flood | open |
| The final ticket pacing was never run on sockets | not run, because it needs about 90 cores. Without a CPU limit, 4 simulated seeds with 16,000 keys had no failed lookup | open |
| Keys that collect tickets first | see [row 5](l5-forced-flag.md) | impossible without a new feature |

**Cause.** Each flooding key costs every member a call and a verification per record, and a member must treat it as it does an honest provider. No fix was tried.

**Test.** `TestKnownIssueLiarsAloneDelayReceiptsOrLookups` in `internal/testing/simulation` is expected to fail.
