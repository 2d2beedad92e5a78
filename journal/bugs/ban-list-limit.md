# Open: a header bans at most 4,096 providers

- **Found by** a model's review of what the documents admit.
- **Symptom.** After the ban of a larger flood, the remaining keys stay in samples until their tickets expire. `authority status` reports their number.
- **Cause.** Cohorts know neither a provider's subnet nor its invitation, so the header names each key, in 9 bytes.
- **Options, only calculated.** A list of 16,000 keys adds 144 kB to every header and proof, which takes 4.5 s on a link of 256 kbit/s, and a larger flood still exceeds it.
  A fix needs tickets that name their origin, so that a header can ban origins. That changes the tickets, their compression and the rules for unbans, and was not attempted.
- **Test.** `TestKnownIssueFullBanListOmitsProviders` is expected to fail: 256 of 4,352 banned providers keep valid tickets.
- **Verdict** for row 17: impossible without a new feature, which is that ticket format.
