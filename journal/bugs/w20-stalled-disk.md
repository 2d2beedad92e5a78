# A stalled disk stopped renewals

- **Found by:** a model tester.
- **Symptom:** The lease lapsed while `fsync` blocked.
- **Cause:** The worker wrote files itself, some under a lock that all topics shared.
- **Fix:** Each topic writes in the background, and no lock is held meanwhile. Only a new advertisement waits for its file.
- **Test:** `TestStalledDiskDelaysNoRenewal` in `internal/node/write/provider`, which failed before the fix.
- **Reproduction:** the script failed at f1cdbf1, and passes.
- **Cost:** Disk writes run in a goroutine of their own.
