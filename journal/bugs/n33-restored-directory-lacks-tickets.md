# N33: after a restore of all authorities, hot topics stayed merged

- **Found by:** a model tester.
- **Symptom:** a topic with 4 shards had one after the directory's restart, until its providers renewed their tickets.
- **Cause:** the restored ledger lacks later tickets, and a provider asked only at half of its ticket's lifetime.
- **Fix:** a provider that sees a barrier claims each ticket again at a random time within half of the longest lease, and then reports its latest change again.
- **Limit:** a provider that is off for as long as peers cache the barrier waits for its ticket's renewal. [N121](n121-restored-directory-forgets-withdrawals.md) covers withdrawals.
- **Cost:** one claim per registration and barrier, and one more if it has changed.
- **Test:** `TestTicketAndChangeAreStatedAgainAfterABarrier` failed before the fix.
- **Reproduction:** `restore-undoes-split.mjs` failed for the tester, and passes.
