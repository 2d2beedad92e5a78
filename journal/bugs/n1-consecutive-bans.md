# N1, the ledger's side: consecutive bans queued headers without bound

- **Found by** a model tester of governance.
- **Symptom.** After 20 bans within 40 s, complete listings lacked running providers, and the last ban took 115 s.
- **Cause.** Each ban drafted a header 8 s after the previous one, active or not. Providers lost the active header from their caches, and no seats were drawn meanwhile.
- **Fix.** From protocol version 3, only a header that draws seats gets a successor before it is active. So at most two are pending, and later bans share one header.
  In version 2, an authority withholds its vote for a ban while two headers are pending.
- **Tests.** `TestConsecutiveBansKeepAtMostTwoHeadersPending` fails without the fix.
- **Reproduction.** `consecutive-bans.mjs` is recorded as failing at f1cdbf1, and passes (1 run).
- **Cost.** A later ban can wait until the pending header is active.
