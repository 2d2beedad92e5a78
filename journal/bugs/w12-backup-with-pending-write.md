# A backup with a pending write overrode later saved writes

- **Found by:** a model tester.
- **Symptom:** A restored withdrawal ended a later advertisement, and a restored unsaved or version 1 advertisement reverted a change.
- **Cause:** Withdrawals were not reconciled, and a later record could be a renewal of the pending write's predecessor.
- **Fix:** The file holds the latest issue time that its directory has used, so any later record wins. See [the design](../provider-state.md).
- **Cost:** one file write with two syncs per renewal, in the background.
- **Test:** `TestRestoredPendingRequestYieldsToLaterWrite` in `internal/node/write/provider`, which failed before the fix.
- **Reproduction:** both scripts failed at f1cdbf1, and pass.
