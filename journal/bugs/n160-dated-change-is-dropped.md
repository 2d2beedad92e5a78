# N160: a restart dropped a stored change after one unstored renewal

Under protocol version 4, every case below is fixed by [the content version](../content-version.md). Some tests have new names.

- **Found by:** a model tester. It was a regression of [W12](w12-backup-with-pending-write.md)'s fix.
- **Symptom:** a PUT waited for its ticket and ended as `not_saved`. The disk was full during a renewal, or the node was killed while it stored one. After the restart, it renewed the old content for good.
- **Cause:** a renewal is sent before its time is stored, so it looked like a later write. [N120](n120-undated-request-is-dropped.md) covered only requests without a date.
- **Fix:** one bit of the issue time marks a record that is signed while a later request is pending. N120's rule applies to a marked record with the previous content. That needs no further write.
- **Failed attempt:** a flag in every file with a pending request and a previous advertisement caused [N161](n161-snapshot-overrides-unreported-write.md), and missed [N162](n162-request-after-a-deferred-withdrawal.md).
- **A gap in the fix:** a model tester dropped the packets of a signed change, but not those of the shorter renewals, which were then unmarked. They are now marked too (`TestSignedChangeYieldsToNoUnstoredRenewal`).
  Another tester showed that such a change then counts as the pending request in the remainder of [N161](n161-snapshot-overrides-unreported-write.md).
- **Cost:** after such a restart, the request waits for the authorities. An issue time can be 7 ms ahead instead of 3 ms.
- **Tests:** `TestStoredChangeYieldsToNoUnstoredRenewal` failed before the fix. `TestSnapshotWithDatedChangeYieldsToLaterWrite` covers the other side. The reference model no longer excuses this loss.
- **Reproduction:** the tester's scripts with a full disk and with a kill pass.

## What remains

A restart drops the unsaved request in these cases. No fix was tried: accepting the record would let a backup undo a saved write that was never reported.

| Case | Test |
|---|---|
| The file lacks a renewal, and is then copied | `TestKnownIssueCopyThatLacksARenewalDropsItsRequest` |
| Two changes are pending, and the disk misses the record of the first | `TestKnownIssueUnstoredRecordOfAnEarlierChangeDropsTheLatestRequest` |
