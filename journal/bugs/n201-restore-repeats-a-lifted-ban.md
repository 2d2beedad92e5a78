# N201: a restore of all authorities repeated a lifted ban

- **Found by** a model tester. A provider was banned in the backup and unbanned later. After the restore it was refused as banned until the restart, an hour by default.
- **Cause.** A regression of [N151](n151-returning-key-is-omitted.md). The ledger took the backup's headers for those of the running cohorts.
- **Fix.** While a restart is pending, only the policy and the exclusions refuse a key.
- **Cost.** Until the restart, a key whose exclusion has ended can get a ticket that a running cohort still refuses. Its writes then stay pending.
- **Test.** `TestKeyThatWasUnbannedAfterTheBackupGetsTicketsBeforeTheBarrier` fails without the fix.
