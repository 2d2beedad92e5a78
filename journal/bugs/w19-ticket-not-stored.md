# A ticket that could not be stored was never stored

- **Found by:** a model tester.
- **Symptom:** A restart in a directory outage lost the lease.
- **Cause:** The failure was logged, and the ticket counted as stored.
- **Fix:** Every failed write of a topic is repeated each second, and the status warns until it succeeds.
- **Test:** `TestTicketIsStoredOnceTheDiskHasSpace` in `internal/node/write/provider`, which failed before the fix.
- **Reproduction:** the script failed at f1cdbf1, and passes.
- **Cost:** One attempt per second while the disk fails.
