# A write that timed out got 500 instead of `not_saved`

- **Found by:** a model tester.
- **Symptom:** 500 after 25 s.
- **Cause:** the write waited for a lock that another write held during its disk I/O, and its context ended before it began.
- **Fix:** no lock is held during I/O. A write begins at once, and a timeout always means that the node keeps trying.
- **Test:** `TestWritesBehindAStalledDiskTimeOutAsNotSaved` in `internal/node/write/provider`. Before the fix, it never ended.
- **Reproduction:** the bug has no script.
- **Cost:** No message, format or wait changes.
