# N163: two PATCHes after a restart discarded a stored PUT

- **Found by:** a model tester.
- **Symptom:** the file had a pending PUT and lacked a renewal. Two PATCHes came before the node had read its record. They were applied to the old content instead of the PUT's.
- **Cause:** the second PATCH pruned the stored request, so [N120](n120-undated-request-is-dropped.md)'s rule found none to order after the renewal.
- **Fix:** a stored request stays until the reconciliation ends, as long as the pending updates build on it.
- **Test:** `TestUpdatesOfAnUnreconciledRequestKeepItsContent` failed before the fix.
