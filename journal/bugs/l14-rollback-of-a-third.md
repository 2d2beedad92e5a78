# Row 14: a third of a cohort on old or empty disks loses saved records

**Found by** an earlier audit. On real processes, three of four members returned to a backup while the fourth kept running. Complete listings lacked a saved record in 4 of 10 runs.

**Cause.** A restarted member ended its catch-up with the first quorum of replies, which the restored members gave each other.

**Fix.** It waits up to 0.8 s for the other replies. One intact member's reply raises its lock.

| Situation | Verdict |
|---|---|
| A member that holds the record replies within 0.8 s of the quorum. If it has sealed, its reply counts only once the restored member has the sealing header. | **Fixed**, for any number of restored members. |
| No such member replies: all are restored, down, cut off or lying | **Impossible without a new assumption.** Old logs equal those after a power loss at the time of the backup, and missing logs those of members that were down when the cohort began. A flag for one longest lease after every common restart would break the promise that lookups continue after restarts. Telling the cases apart needs storage that cannot roll back. |
| A member resumes a memory snapshot | **Impossible** likewise: it equals a pause. |
| A restored witness forgets its fence | **Impossible** likewise. To assume a fence after every restart would stop all extensions after a restart without authorities. The witness is faulty only until it has the header that ended the term, and harm needs over a third of all witnesses in that state or lying. |

Contradiction X6: the statement that restoring a disk is safe now has this condition.

**Cost.** A restarted seat votes 0.8 s later if any member of its cohort is silent.

**Tests.** `TestOneIntactMemberRestoresARecordAfterARollbackOfAllOthers` fails without the fix. `TestRollbackOfMostMembersLosesNoSavedRecordSilently` is expected to fail.

**Reproduction.** 0 of 8 runs lacked the record after the fix; four of them waited 1 s instead of 0.8 s.
