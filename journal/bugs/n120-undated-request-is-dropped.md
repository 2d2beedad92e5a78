# N120: a restart dropped a request that followed an unstored renewal

- **Found by:** a model developer, from reading.
- **Symptom:** the disk missed a renewal. After a restart without a network, a DELETE, PUT or PATCH ended as `not_saved`. After another, the node renewed the old content for good.
- **Cause:** a request on an unmeasured clock has no date, so the renewal looked like a later write.
- **Fix:** the file notes that it can lack renewals. A record with the previous content, or any advertisement if the file names none, then precedes the request, unless the file is a copy or the
  directory knows of a later write. A record that precedes a pending withdrawal is never adopted.
- **Cost:** in that case the node waits for the authorities, for up to 9 s from its start. If they are silent or run version 2, a disk snapshot with such a request overrides a later write.
- **Tests:** `TestUndatedRequestYieldsToNoEarlierRenewal` and `TestRefusedWithdrawalAfterACrashRevivesNoRenewal` failed before the fix.
  `TestSnapshotWithUndatedRequestYieldsToLaterWrite` covers the other side. `TestKnownIssueSnapshotWithUndatedRequestOverridesLaterWriteInAnOutage` is expected to fail.
