# H16: after a restart in an outage, some nodes kept refusing lookups

**Found by** a model tester. All nodes restarted while the authorities were down, and 1 to 4% of the lookups were still refused 105 s later.

**Cause.** A serving peer finds its replica slots by its own address, which it knew only from check-ins. After the restart no replica ran, so
each listing of a split topic spent the retry budget on the pool before it asked the shards' members. That budget refills by one call per second, and
three further habits kept it empty: referrals were not stored, repairs started with a silent authority, and a lookup past a cohort's rotation time
started with servers of other cohorts.

**Fix.** A serving peer without an address asks a cohort for it. The cache stores members of each current cohort in `resolver/referrals.v1`.
For 3 s after an unanswered call to an authority while a rotation is overdue, queries start with peers. For a minute after a cohort has served past
its rotation time, lookups start with the members.

**Failed attempts.** The three lesser causes were fixed first. Of about 1,670 lookups, 24 were then refused with the stored referrals, 0 to 42 with
peers first, and 0 to 34 with members first. One run on starved cores refused 1,012, also as `stale`, which was not diagnosed. The metrics then showed that no replica ran.

**A regression of this fix**, found by a model tester: the preference for peers did not expire, so a seeker whose link had been down, and whose servers
had all left, never asked an authority again (`TestSeekerAsksTheAuthoritiesAgainAfterItsLinkWasDown`).

**Tests.** `TestServingPeerLearnsItsAddressAfterARestartWithoutAuthorities`, `TestKilledSeekerKeepsItsHeaderAndReferrals`,
`TestDescriptorIsFetchedFromPeersFirstDuringAnOutage`, `TestLookupsAskTheMembersFirstWhileARotationIsLate`. With all four fixes, 3 of 3 runs of the reproduction refused no lookup from 45 s after the restart.

**Cost.** One more stored file, and one address query to a cohort after such a restart.
