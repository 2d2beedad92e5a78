# M3, the ledger's side: a late release uncounted a provider that advertised again

- **Found by** a model tester.
- **Symptom.** With two authorities paused, providers withdrew and advertised again. Their topic then did not split.
- **Cause.** The new request was answered from the committed ledger, in which the slot was still bound. The queued release committed afterwards.
- **Fix.** An authority remembers recent releases. After a newer request for the same slot, it votes to bind the slot again
  as soon as the release commits. No message or replicated rule changes.
- **Limit.** f+1 authorities must receive the release and then the request. Otherwise the slot is bound again at the ticket's renewal. A sequence number in
  each request would close that, and needs a new format of requests, claims and slots.
- **Tests.** `TestLateReleaseLeavesNewerTicketBound` fails without the fix.
- **Reproduction.** `late-release.mjs` is recorded as failing at f1cdbf1, and passes (1 run).
- **Cost.** Memory for recent releases, and one more vote in that race.
