# N103: after members were set back, a snapshot from the future hid a saved write (partly open)

Found by a developer on real processes, while checking the fix of [N73](n73-unmeasured-members-leave-a-wrong-clock.md). Members ran 20 s fast, and were corrected.
A complete listing held a provider 10.4 s after its withdrawal was saved. By reading, a correction by the authorities has the same effect.

**Cause.** The members certified the withdrawal up to 3 s before the timestamp of their last fast certificate. That one lacked it, and was fresh for 8 s more.

**Fix.** A seat does not vote before the timestamp of the latest certificate that it holds with its own vote. Any two quorums share such a seat. Seals are exempt.

**Cost.** After a backward correction, writes resume up to 3 s later. A cohort that saved a write in its fast period was down for the whole error before, too.
Seconds from the correction to the next saved write, in virtual time with four seats and no rotation, one run each:

| Members were fast by | Before the fix | With it | With the attempt below |
|---|---|---|---|
| 3 minutes, and saved a write | 173 | 176 | 179 |
| 30 minutes, and saved a write | 1,797 | 1,800 | 1,802 |
| 30 minutes, and saved none | 7 | 6 | 1,799 |
| 3 hours | 7 | 7 | 6 |

Members sign no snapshot after their header's expiry, so `header_lifetime_ms` bounds the wait. A model tester found the same outage on real processes,
also on the second release: 107 s after an error of 2 minutes. With a rotation, the next cohort saved writes sooner.

**Open.** A certificate without a batch is not logged, so the restarted seats forget it and no longer serve it. A liar that kept it can present it when its
time comes. Honest replicas [discard it](n170-replica-keeps-a-future-snapshot.md) once their own clocks are corrected. A model tester showed that an honest member which
is cut off from the correction presents it too: a watching seeker's complete samples then held withdrawn records for 3 s, also on f1cdbf1. Offering no snapshot that a seat has held for 8 s is untried.

**No fix keeps the cohort available.** A new seeker cannot tell that certificate from a current one, and nothing revokes it. So every write that is
saved well before its timestamp can be hidden. Short of a protocol change, the only fix is to save none until then.

**Attempt, not kept.** Seats kept that timestamp in memory across the restart that follows a clock step. The open test passed, but an idle cohort was then down
for the whole error, without any liar. A restart of the processes ended both the wait and the protection. Logging the timestamp would add periodic syncs to idle cohorts.

**Tests.** `TestSnapshotCoversEarlierWritesAfterTheMembersWereSetBack` fails without the fix. `TestKnownIssueWriteIsSavedBeforeTheTimeOfAnUnloggedSnapshot`
and `TestKnownIssueCohortWaitsForTheTimeOfALoggedSnapshot` are expected to fail.
