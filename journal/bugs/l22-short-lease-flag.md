# Row 22: complete results lacked a provider with a lease under 30 s

**Found by** an earlier audit, as a late flag. It needs no censor: with `min_lease_ms=9000`, pausing two of four members for 7 s made 38 of 646 listings complete and empty.

**Cause.** Seekers skipped every lease that ended within 10 s of its snapshot, because members flag a missing renewal 10 s before the expiry. For a lease under 30 s
they cannot: renewal, escalation and hold time take longer.

**Fix.** Seekers rely on a snapshot only for `epoch.ComputeReadHorizon` of each lease. One that ends later makes a sample or a listing `stale`, and a watch reports
`stale` before it removes it. Nothing changes for leases of 30 s or more, or for proofs. The census of a small split topic still omits such a lease
from its sequence, but lists it as skipped, so the sample is `stale`. `verify` keeps the 10 s, because proofs of released seekers must stay valid.

A first horizon ignored the provider's queue of 2 s, and the search found 8 exclusions in 10,000 seeds. The present one has none in 12,000, with leases of 18 to 60 s.

| Situation | Verdict |
|---|---|
| The lease ends while a seeker uses the snapshot, in a stall or under censorship | **Fixed.** |
| A censored lease under 18 s | **Impossible under the assumption on clocks.** Clock errors of 2 s, the provider's queue, the delivery and two rounds can outlast the lease, so the flag can follow the expiry: by 2.5 s for a lease of 6 s. An earlier flag would be set in healthy cohorts. |

**Cost.** A lease under about 22 s that ends unrenewed refuses the lookups that examine it until the next snapshot. Any admitted key can repeat that, in a network that allows such leases.

**Tests.** `TestShortLeaseThatEndsInAStallMakesResultsStale` and `TestWatchIsStaleBeforeItRemovesAShortLeaseInAStall` fail without the fix.
`TestCensoredRenewalIsFlaggedOneReadHorizonBeforeTheExpiry` and `TestCensorshipSearchWithShortLeases` check the horizon against the members' rules.
`TestCensoredRenewalOfASixSecondLeaseIsFlaggedByTheExpiry` is expected to fail.

A model tester showed that an outage of 8 s, which is no stall, still removed a lease of 14 s. Members now flag for 4.5 s after a gap of three slots and a quarter of such a lease
(`TestShortLeaseThatEndsAfterABriefOutageIsFlagged`). That costs partial lookups after each such gap. A shorter outage is still excused, as for any lease.
It also found that a watch also turned `stale` for a lease that its filter rejects: `TestWatchIgnoresTheEndOfAShortLeaseThatItsFilterRejects`.

**Reproduction.** The brief outage removed a provider in 2 of 3 runs before, and 0 of 4 after. With pauses and the fix, 0 of 641 listings lacked the provider and 17 were `stale`. Without pauses, all 668 were complete. One run each.
