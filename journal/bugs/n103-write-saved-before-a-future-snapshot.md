# N103: after members were set back, a snapshot from the future hid a saved write (partly open)

Found by a developer on real processes, while checking the fix of [N73](n73-unmeasured-members-leave-a-wrong-clock.md). Members ran 20 s fast, and were corrected.
A complete listing held a provider 10.4 s after its withdrawal was saved. By reading, a correction by the authorities has the same effect.

**Cause.** The members certified the withdrawal up to 3 s before the timestamp of their last fast certificate. That one lacked it, and was fresh for 8 s more.

**Fix.** A seat does not vote before the timestamp of the latest certificate that it holds with its own vote. Any two quorums share such a seat. Seals are exempt.

**Cost.** After a backward correction, writes resume up to 3 s later.

**Open.** A certificate without a batch is not logged, so the restarted seats forget it and no longer serve it. A liar or a replica that kept it can present it when its
time comes. A fix to try is to log a bound on the signed timestamps. That costs a write per interval in idle cohorts, and a stall as long as the clocks' error.

**Tests.** `TestSnapshotCoversEarlierWritesAfterTheMembersWereSetBack` fails without the fix. `TestKnownIssueWriteIsSavedBeforeTheTimeOfAnUnloggedSnapshot` is expected to fail.
