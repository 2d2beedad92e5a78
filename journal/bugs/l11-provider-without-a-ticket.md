# Row 11: a provider without a ticket is absent without a flag

Found by an earlier audit. No code changed. The provider's call ends as `not_saved`, so no saved write is missing.

| Situation | Verdict |
|---|---|
| The directory is down | Impossible without a new assumption. A member cannot tell this provider from an unadmitted key. If its word set the flag, anyone could refuse every lookup of the outage, which lookups are promised to survive. If members saved its record, anyone could fill the samples. |
| About 1,000 subnets fill one 256th of a topic | Impossible without a new feature. The authorities cannot tell their keys from honest ones, and the shard cannot split further. A flag for deferred tickets would let the same subnets refuse all lookups of the topic for 4 hours. |
| 205 subnets take a cohort's last units ([A6](a6-paced-tickets.md)) | Open. The delay is 21 s, which is within the 60 s that a provider with a ticket is promised, but adds to them. [No order of the claims](../ticket-shares.md#what-remains-and-its-bound) removes it. `TestKnownIssueProviderWithoutTicketIsDelayed` shows it. |
