# Row 6: a restore during a gap undid later writes

Found by an earlier audit. [A2](a2-backup-undoes-withdrawal.md) has the fixes and their cost.

| Situation | Verdict |
|---|---|
| A gap of over 30 s hides a withdrawal | Fixed: `TestBackupYieldsToWithdrawalThatALostCohortHolds`. |
| It hides a change | Fixed: `TestBackupYieldsToChangeThatALostCohortHolds`. The node keeps reading, and adopts the change if the gap supplies it. |
| A backup with an unsaved advertisement overrides a later change | Fixed with [W12](w12-backup-with-pending-write.md). |
| A disk snapshot is restored in a gap, and the authorities are down or run version 2 | Impossible without a further assumption; A2 has the argument. |
