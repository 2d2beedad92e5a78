# A write just after a restart skipped the comparison with the cohort

- **Found by:** a model tester.
- **Symptom:** A PATCH after a restore undid a withdrawal or a change. A change that waited for a ticket ended the renewals.
- **Cause:** Only a resumed operation was reconciled, and a new request replaced it.
- **Fix:** Reconciliation belongs to the topic. A PATCH of resumed content is stored, waits for it, and is applied again to a later record, or fails with 404 after a withdrawal.
- **Related lead:** if such a change and a restart outlasted the lease, the saved content was never published again. The second test covers that.
- **Test:** `TestUpdateAfterRestoreAppliesToTheLaterWrite` and `TestChangeThatWaitsForItsTicketKeepsTheSavedAdvertisementAcrossRestarts` in `internal/node/write/provider`, which failed before the fix.
- **Reproduction:** both scripts failed at f1cdbf1, and pass.
- **Cost:** A PATCH just after a restart waits until the provider has read its record.
