# How far each random quantity is from its test's bound

Virtual time is not deterministic: keys, map order and goroutine order vary. A test that had passed ten runs with a margin of 18% failed once in CI.
Passing runs say little about a failure rate of 1%, but the spread of the bounded quantity does.

## Method

A throwaway source rewrite wrapped each `<`, `>`, `After` and `Before` that guards a `t.Error` or `t.Fatal`, and recorded its closest approach in each run.
The distance is the mean of that approach over its standard deviation. Under 4 counts as a failure to come, unless the quantity has a hard limit.
About 1,600 runs covered 200 tests: the long ones, the newest ones, and those whose logs vary. The method misses equality checks and context timeouts.

## Margins

| Test | Quantity | Measured | Bound | Runs | Distance |
|---|---|---|---|---|---|
| `FailingLookupCostsAboutAsMuchAsSuccessfulOne` | Datagram factor with silent records, one network | 1.86 ± 0.06 | 2 | 8 | **2.4** |
| | Mean of 8 networks; the test now uses 16 | 1.89 ± 0.026 | 2 | 10 | 4.3; 6 expected with 16 |
| | Overloaded records, mean of 2; the test now uses 4 | 1.249 ± 0.008 | 1.3 | 10 | 6.5 |
| `MemoryLevelsOffWithShortLivedTopics` | Bytes per topic, second batch | 440 ± 150 | 800 | 12 | **2.4** |
| | The peers' third batch, plus the authority's second | 57 ± 46, plus 256 ± 110 | 800 | 10, 16 | 4.1 |
| `SampleOverSlowLinkCostsFewExtraBytes` | Byte factor | 0.95, or 1.25 with one hedged fetch | 1.5 | 136 | Two values; no second hedge in 400 further lookups |
| `OverloadedUplinkKeepsGoodputAndRounds` | Worst p90 of votes | 175 to 204 ms | 230 | 36 | 3.2; discrete values, the highest in half of the runs |
| | Goodput share | At least 0.88 | 0.85 | 36 | 11 |
| `FenceResumesWritesAfterACohortLosesItsQuorumForGood` | Delay of the write | 10 to 28 s | 45 | 126 | 7.6 |
| | Recovery after the write | At most 122 s | 130 | 126 | 3.1, but it ends 131 s after the term, and no write precedes 5 s |
| `OneLostCohortIsFencedWhileTheOthersContinue` | The same two | From 5.000 s; at most 127.2 s | 5; 130 | 38 | The fence margin is a hard limit |
| `ThresholdFallsWhileTooManyHostsJoin` | Candidates | At most 72 | 72 | 53 | The ledger enforces the bound |
| `IdleNodesOfALargeNetworkReportOneCohortsOutage` | Time left at the last report | 4.7 ± 1.1 s | 0 | 37 | 4.4 |
| `ServiceAfterAPermanentLoss` | Last partial sample after the longest lease | 11 ± 2 s | 0 to 45 | 6 | 5.6 |
| `ConcurrentLookupsShareADownlink` | Complete lookups | 54 ± 6 | 12 | 53 | 7 |
| `OverloadKeepsGoodputRoundsAndLeases` | Goodput above its bound | 12.7 ± 1.5% | 0 | 6 | 8 |
| `SampleCompletesOverSlowLinks` | Bytes below their bound | 2.7 ± 0.3% | 0 | 13 | 9 |
| `CapacityGrowsWithRoster` | Capacity ratio | 3.37 ± 0.04 | 3 | 6 | 9 |
| `ReplicasStayCurrentThroughGrowth` | Worst p99 | 936 to 976 ms | 2,000 | 5 | Over 10 |
| `ReplicasStayCurrentThroughMassWithdrawal` | Worst p99 | 256 to 312 ms | 1,000 | 3 | Over 10 |
| `SurgeIsAbsorbedWithAnyPoolSize` | Worst p99 of the last windows | 192 to 224 ms | 400 | 6 | Over 10 |
| `LargestAdmittedStateArrivesWithinItsLead` | [Takeover](split-bursts.md#the-largest-state) | Six passes | | 6 | Not recorded |

Each of the 25 mutants of partial samples was detected in 12 of 12 runs. Each simulated mutant fails by seed 16 of 150.

## One failure was a defect

`TestMemoryLevelsOffWithShortLivedTopics` once waited 90 s for a ticket, and the error's last words blamed overload. But an authority signs a ticket only in the first quarter of its lifetime: 3 s in that test.
The client's backoff had reached 5 s, so a poll could find the ticket due for renewal, start one, and miss that too. A poll now repeats within an eighth of the lifetime. Lifetimes from 40 s on are unaffected.

## What failed

The first change to the memory test averaged the growth over two batches. That gave 554 ± 78 bytes, because the authority's heap grows by 1.1 to 2.1 MB in a third batch, after 0.7 MB in the second.
The test does not run that batch. Heap profiles of six batches show no leak, but three tables:

| Table | Growth | Limit |
|---|---|---|
| The ledger's demand by shard | Steps of up to 1.4 MB, although it was empty at each reading. A Go map keeps its peak capacity, and deleted slots double that once | Twice the peak, in a replay of 1.5 million topics |
| Recent releases | 0.4 and 0.8 MB in the second and third batch | Two minutes, and 32,768 entries |
| Withdrawals, by design | 75 to 150 bytes per topic | 30 days, and 2^20 entries |

The peak of the first depends on the machine's speed, so its step could fall into the measured batch and add 470 bytes per topic. The ledger now rebuilds that table when it has lost three quarters of its entries.
The heap after a batch fell from 10.5 to 8.9 MB, and the authority's growth is 228 to 394 bytes per topic in six runs on shared cores.

## Two margins that needed no change

**`TestOverloadedUplinkKeepsGoodputAndRounds`** has fixed seeds, so a standard deviation does not describe it. Each case had at most three values of its p90, probably from the order of simultaneous calls.
The worst was 176 or 204 ms in all 310 runs with one and four threads, and under the race detector.

**`TestWritesAreVisibleThroughSplitMergeAndEpochChanges`** runs in real time, and CI reserves six cores for it. It passed on two cores and on one, with a longest delay of 2.0 to 2.5 s against its bound of 10 s.
With a third of a core, it timed out waiting for a layout in three of three runs, without a wrong listing.
