# N122: a clean stop lost the last report, and failed reports had no rate limit

- **Found by:** a model, from reading. Both were reproduced in virtual time.
- **Cause:** the stop did not wait for a report that had failed once, or that waited for the disk. A retry carried the latest change without a token.
- **Fix:** the stop waits for both. A retry repeats its own time, which needs no new vote, until the rate limit admits a later one.
- **Cost:** with an unreported change and silent authorities, a stop takes 3 s longer, within its bound.
- **Tests:** `TestCleanStopWaitsForTheLastReport` and `TestFailedReportsKeepToTheRateLimit` failed before the fix.
