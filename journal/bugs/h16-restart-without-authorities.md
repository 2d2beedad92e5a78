# H16: after a restart in an outage, some nodes kept refusing lookups

**Found by** a model tester. All nodes restarted while the authorities were down, and 1 to 4% of the lookups were still refused 105 s later.

**Cause.** Referrals were not stored, and only authorities supply trusted ones. Each repair then started with a silent authority, which took
most of its time and of the retry budget.

**Fix.** The cache stores members of each current cohort in `resolver/referrals.v1`. While a rotation is overdue and the authorities are silent,
queries for descriptors and referrals start with peers.

**Failed attempt.** With the stored referrals alone, 24 of 1,671 lookups were refused, because a node has none for a cohort that it never used.

**Tests.** `TestKilledSeekerKeepsItsHeaderAndReferrals`, `TestDescriptorIsFetchedFromPeersFirstDuringAnOutage`.

**Reproduction.** One run refused 0 of 1,644 lookups. In another, beside nine other scripts on four shared cores, 1,012 of 1,643 were refused,
also as `stale`, from the restart on.
