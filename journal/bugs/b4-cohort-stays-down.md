# B4, B5: a cohort stays down after CPU starvation

- **Found by:** an earlier audit, with `test/knownissues/load/starvation.sh`.
- **Symptom:** after 30 s without enough CPU time, lookups still failed 72 s later.
- **Verdict:** partly fixed. The outage now ends, but not within 10 s.

## Cause

Up to nine coordinators proposed the same backlog at once. Their rounds shared the CPU and missed the voting window, and each lane then kept a batch of duplicates.
A cohort whose certificates took 3 s also counted as stalled, and proposed no writes at all.

## Fix

A coordinator whose own timers run late, in a cohort that misses slots, runs serial rounds (`seat/congestion.go`). A stall counts from the arrival of the last certificate.
No rule of the flag, of voting or of escalation changed: the fix only decides when an honest coordinator proposes.

- **Tests:** `TestBacklogIsSavedWhileRoundsAreSlow` failed before the fix. `TestStarvedCohortRecoversWithinTenSeconds` is expected to fail.
