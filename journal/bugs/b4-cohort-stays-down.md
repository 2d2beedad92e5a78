# B4, B5: a cohort stays down after CPU starvation

- **Found by:** an earlier audit, with `test/knownissues/load/starvation.sh`. After 30 s without enough CPU time, lookups still failed 72 s later.
- **Verdict: open, but smaller.** Both causes are addressed. The cohort now recovers, in a median of 47 s, so the reproduction, which allows 10 s, still fails.
  [Congestion](../congestion.md) has the second fix and its figures. Those below precede it.

## Causes

They were counted on real processes, and reproduced with a model of CPU time in the simulation.

1. **Parallel rounds (fixed).** Up to nine coordinators proposed the same backlog at once. Their rounds shared the CPU and missed the voting window, and each lane then kept a batch of
   duplicates. A cohort whose certificates took 3 s also counted as stalled, and proposed no writes.
2. **Escalations (now refused during a backlog).** One acknowledgement, even a liar's, makes a late provider call all 160 members. That was 2,000 to 7,500 calls per second instead of 90.

## Fix

A coordinator whose own timers run late, in a cohort that misses slots, runs serial rounds (`seat/congestion.go`). A stall counts from the arrival of the last certificate.

**The flag keeps its guarantee,** because no rule of voting, of the flag or of escalation changed. The fix only decides when an honest coordinator proposes, and how much.
The argument in spec/writes.md already assumes that no coordinator saves the write.

**Cost.** Serial rounds save at most one batch per slot, unless they are fast. They have no backups, and a liar at rank 0 can take four slots. With 20% active liars on a busy simulated machine,
44 of 200 seeds had a failed lookup or a late receipt, and 54 before.

They also caused two regressions. With 350 ms links, dead seats and pauses, a model tester saw 47 and 49 writes saved instead of 57 and 54, which is 13% fewer ([N130](n130-pause-starts-serial-rounds.md)).
And three liars could take every turn ([N131](n131-liars-occupy-serial-turns.md)).

## Results

Seconds from the end of the starvation to the last failed lookup. The machine was shared: the scenario used 1.4 to 1.7 cores before its fault, instead of 1.1.

| Run | Before | After |
|---|---|---|
| `starvation.json` on two cores, unchanged | over 72 in 4 of 4 runs, all down before the fault | over 72 in 7 of 7 runs, 4 of them down before the fault |
| The same on three cores | 56, 58 | 36, 37 |
| Simulation, 160 seats, 720 providers, liars that acknowledge | over 75 in 3 of 3 seeds | 39, 43, 43.5 |
| B5 in the simulation, 20 seats on a nearly saturated machine: one crash; two partitions | 7; 4 of 24 seeds down after 75 s | 3; 3 of 24 |

On busy cores, f1cdbf1 is also down before the fault: each build was in 3 of 3 runs on two cores, and in its only run on four.
With liars that never acknowledge, the simulation still takes 33.5 s (median of 6 seeds), so ignoring their acknowledgements would not reach 10 s.
[N231](n231-scenarios-starve-each-other.md) has the same outage under writes alone.

No run had a wrong answer. B5's triggers were not repeated on real processes.

## Why 10 s is out of reach

Members that have refused escalations must flag for 10 s more, until every provider has probed again. After 45 s of shedding they flag for 15 s, whatever the state holds.
So a recovery takes the drain, which was 14 to 30 s, plus that time. Only fewer escalations would shorten it.

| Attempt or option | Result |
|---|---|
| Detect congestion from slow probes | Tried. Most pings overtake the queue, so parallel rounds continued |
| Wait for every open round; let rank 1 back up | Tried. Liars then blocked all turns, and notices took over 600 ms, so backups collided |
| End serial rounds after one fast batch | Tried. Four duplicate batches followed, and cost 10 s |
| Call fewer members after a few acknowledgements | Not built. 20% liars that acknowledge cannot be told from the honest third whose timers must start, so the flag could be late |
| Flag only lapsed leases after a stall | Not built. A first record can be overdue 45 s after the stall began, which is before the drain ends |
| Certified waivers | Not taken over: two audits of the unreleased work proved exclusions in them |

**Tests.** `TestBacklogIsSavedWhileRoundsAreSlow` in `seat` failed before the fix. `TestStarvedCohortRecoversWithinTenSeconds` in the simulation and `starvation.sh` are expected to fail.
