# A backup with a pending write overrode later saved writes

- **Found by:** a model tester.
- **Symptom:** A restored withdrawal ended a later advertisement, and a restored unsaved or version 1 advertisement reverted a change.
- **Cause:** Withdrawals were not reconciled, and a later record could be a renewal of the pending write's predecessor.
- **Fix:** The file holds the latest issue time that its directory has used, so any later record wins. See [the design](../provider-state.md).
- **Cost:** one file write with two syncs per renewal, in the background.
- **Test:** `TestRestoredPendingRequestYieldsToLaterWrite` in `internal/node/write/provider`, which failed before the fix.
- **Reproduction:** both scripts failed at f1cdbf1, and pass.

## Open: an upgrade drops a change that f1cdbf1 had not saved

A model tester found this regression of the fix. It needs f1cdbf1 to renew the previous content while the change waits, usually for a ticket in an outage of the authorities.

The file of f1cdbf1 holds only the change X and its time. Compare two histories. In one, the node renews the previous content R, and is upgraded. In the other, the
disk is backed up, a later PUT saves R, and the disk is rolled back and upgraded. f1cdbf1 writes no file for a renewal, so the data directory is equal in both. So is the cohort's
record, and a directory of version 2 remembers nothing. Publishing X is right in the first, and overrides a saved write in the second. No fix is right in both.

| Attempt | Result |
|---|---|
| Keep X if the stored ticket does not admit it | A restored backup overrode a saved write on real processes. It was undone. |
| Also require that the file was created at the time of X | It would exclude copies, but not snapshots. It was not built. |
| Compare the ticket of the cohort's entry with the stored one | Proofs carry no ticket, and both histories can use the same one. |

The node keeps the saved write, because X was never confirmed. Its status now says that it has dropped the request. `TestUpgradeKeepsAChangeThatWaitsForItsTicket` is expected to fail.
