# A6: a flood delayed the first tickets of other subnets

- **Found by** a model's audit of the ledger.
- **Symptom.** While 16,000 keys joined one cohort, an honest newcomer waited up to 45 s for its ticket, and no result was flagged.
- **Cause.** One first-in, first-out queue per cohort, which attackers could fill after taking their own tickets.
- **Fix.** From protocol version 3, subnets take turns in the queue and for a cohort's last units; see [Sharing tickets](../ticket-shares.md).
- **Cost.** A rule of protocol version 3. The keys of a large subnet wait longer in a full cohort.
- **Tests.** `TestFloodDelaysNoOtherSubnetBeyondTheVisibilityDelay` (63 subnets: the last honest ticket is issued after 2.5 s) and
  `TestSmallSubnetsDelayTicketsOnlyUntilCohortIsRelieved` fail under the rules of version 2. There is no script with real processes.
- **Still open.** 205 subnets that each ask for one ticket in a full cohort delay honest tickets by 21 s, and 660 subnets by 24 s. They look exactly like
  honest subnets, so no order of the claims helps. `TestKnownIssueProviderWithoutTicketIsDelayed` shows it.
- **Also open: an outage of the directory.** A provider without a ticket is then absent too. Its write is never reported as saved. A cohort could flag the topic only on the word of
  an unadmitted key, which would let anyone turn every lookup into a refusal, or for the whole outage, which lookups are promised to survive.
