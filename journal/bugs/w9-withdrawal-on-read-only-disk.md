# A withdrawal on a read-only disk was undone by a restart

- **Found by:** a model tester.
- **Symptom:** DELETE returned `saved`, and a later start listed the provider again.
- **Cause:** The failure to replace or remove the file was only logged, and the topic was then forgotten.
- **Fix:** The withdrawal is still sent. The call fails with `ErrNotStored` (500) while the advertisement is on disk, the write is repeated every second, and the status warns.
- **Test:** `TestWithdrawalOnReadOnlyDiskIsReportedAndStoredLater` in `internal/node/write/provider`, which failed before the fix.
- **Reproduction:** both scripts failed at f1cdbf1, and pass.
- **Cost:** Such a withdrawal now fails with 500, which the changelog lists.
