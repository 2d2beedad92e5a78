# A backup with a pending write overrode later saved writes

- **Found by:** a model tester.
- **Symptom:** A restored withdrawal ended a later advertisement, and a restored unsaved or version 1 advertisement reverted a change.
- **Cause:** Withdrawals were not reconciled, and a later record could be a renewal of the pending write's predecessor.
- **Fix:** The file holds the latest issue time that its directory has used, so any later record wins. See [the design](../provider-state.md).
- **Cost:** while a request is pending, one file write with two syncs per renewal, in the background.
- **Test:** `TestRestoredPendingRequestYieldsToLaterWrite` in `internal/node/write/provider`, which failed before the fix.
- **Reproduction:** both scripts failed at f1cdbf1, and pass.

## An upgrade dropped a change that f1cdbf1 had not saved

- **Found by:** a model tester. It was a regression of this fix.
- **Symptom:** f1cdbf1 renewed the previous content while a change waited for its ticket. After the upgrade, the change was gone.
- **Cause:** f1cdbf1 stores no renewal, so the cohort's record looked like a later write.
- **Fix:** f1cdbf1 creates the file at the time of the request, and a copy is created later. If the birth time shows the original, the record
  precedes the request, unless the directory knows of a later write. [N120](n120-undated-request-is-dropped.md) shares that rule.
- **Failed attempt:** keeping a change that the stored ticket does not admit let a restored backup override a saved write.
- **Cost:** a disk snapshot of f1cdbf1 with a pending request overrides a later write that no directory of version 3 knows of, as it does in f1cdbf1.
  Its file and the network's replies equal those of the plain upgrade, so no rule is right in both. Under version 3, the request waits while the authorities are silent.
- **Remains:** without a birth time, as outside Linux, in a copy, or with a system clock over 1 s fast, the node drops the change and warns
  (`TestKnownIssueUpgradeDropsAnUnsavedChangeWithoutItsBirthTime`). Its file and the replies then equal those of a backup from before a later write that no directory knows of,
  as with every write under version 2. One of the two must lose, and the failed attempt chose the saved write. The dropped change was never confirmed.
- **Tests:** `TestUpgradeKeepsAChangeThatWaitsForItsTicket` failed before the fix. `TestBackupOfThePreviousReleaseYieldsToLaterChange` and
  `TestSnapshotOfThePreviousReleaseYieldsToReportedChange` cover the other side.
