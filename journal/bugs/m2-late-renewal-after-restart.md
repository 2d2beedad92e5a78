# A late renewal after a restart was not reported

- **Found by:** a model tester.
- **Symptom:** No log line, warning or metric appeared before the expiry.
- **Cause:** The lag needed a receipt in this process.
- **Fix:** It counts from the start of the process until the provider has read its record, and from that record afterwards.
- **Test:** `TestLateRenewalAfterRestartIsReported` in `internal/node/write/provider`, which failed before the fix.
- **Reproduction:** the script failed at f1cdbf1, and passes.
- **Cost:** No message, format or wait changes.
