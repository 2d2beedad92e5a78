# N120: a restart dropped a request that followed an unstored renewal

Under protocol version 4, every case below is fixed by [the content version](../content-version.md). Some tests have new names.

- **Found by:** a model developer, from reading.
- **Symptom:** the disk missed a renewal. After a restart without a network, a DELETE, PUT or PATCH ended as `not_saved`. After another, the node renewed the old content for good.
- **Cause:** a request on an unmeasured clock has no date, so the renewal looked like a later write.
- **Fix:** the file notes that it can lack renewals. A record with the previous content, or any advertisement if the file names none, then precedes the request, unless the file is a copy or the
  directory knows of a later write. A record that precedes a pending withdrawal is never adopted.
- **Cost:** in that case the node waits for the authorities, for up to 9 s from its start.
- **Tests:** `TestUndatedRequestYieldsToNoEarlierRenewal` and `TestRefusedWithdrawalAfterACrashRevivesNoRenewal` failed before the fix.
  `TestSnapshotWithUndatedRequestYieldsToLaterWrite` covers the other side.

## A disk snapshot with such a request overrode a later write in an outage

- **Found by:** a model developer, from reading. It was a regression of this fix.
- **Symptom:** after a rollback of the disk while the authorities were down, the stored request replaced a later write of the previous content, for good.
- **Cause:** the wait for the authorities ended after 9 s with the request applied.
- **Fix:** the record is the last saved write in both histories, so the node renews it, and the request waits for the authorities (`deferral.go`).
  The file also holds the request's time on the unmeasured clock. If that lies between the record and now, the request is applied after 9 s, as before.
- **Failed attempt:** plain renewals were later than a withdrawal that the directory knew of, and hid it. They are now marked as unverified (`TestRenewalDuringADeferralHidesNoWithdrawal`).
- **Rejected:** if the unmeasured clock alone decided, a slow one would drop the request. If every request waited, an unsaved DELETE would wait for the outage even with a correct clock.
- **Cost:** one optional field in the file. With a wrong clock, or a file of f1cdbf1, the unsaved request waits for the end of the outage, and so does a PATCH. A new PUT or DELETE does not.
- **Tests:** `TestSnapshotWithUndatedRequestYieldsToLaterWriteInAnOutage` failed before the fix. `TestDeferredRequestIsAppliedOnceTheDirectoryReturns` covers the other side.
- **Reproduction:** a script that restores hard links on real processes failed at 22ae29b, and passes.

## What remains

The snapshot's undated request still overrides a later write of the previous content in these cases.
`TestKnownIssueSnapshotWithUndatedWithdrawalOverridesLaterWrite` shows the last three, except version 2.

| Case | Reason |
|---|---|
| The clock was fast by about the snapshot's age, and the authorities are down | The file and the replies equal those without a rollback (`TestKnownIssueSnapshotWithRequestFromAFastClockOverridesLaterWriteInAnOutage`). |
| The network runs version 2, or the later write was never reported | No authority can answer. The history equals one with a slow clock and no rollback; see [A2](a2-backup-undoes-withdrawal.md). |
| The cohort has a gap, and the authorities are down | The record can be outdated itself, so the node does not renew it. No other rule was tried. |
| A full disk stored the request, a DELETE, by a rename | The name then holds no time. No other rule was tried. |

The deferral also drops unsaved requests that 22ae29b kept. A model tester found both cases. It stays, because without it a saved write is undone.

| Case | Reason |
|---|---|
| A PATCH waits behind a snapshot's outdated request, and the node restarts | The file holds their merged content, which is dropped as one request (`TestKnownIssueRestartDropsTheUpdateOfASnapshotsDeferredRequest`). A fix must store the PATCH itself, and was not tried. |
| The directory is copied during a deferral | The file lacks the deferral's renewals; see [N160](n160-dated-change-is-dropped.md#what-remains). |
