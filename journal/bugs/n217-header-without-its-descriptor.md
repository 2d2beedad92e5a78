# N217: an outage of the authorities just after a header halts its cohort

- **Found by** a model tester, on real processes. All authorities were killed 100 or 200 ms after they had published a header. The old cohort sealed, and its successor never started. Lookups and writes were refused for the whole outage.
- **Cause.** The header alone seals the old cohort. The announcement has no descriptor, and every peer deferred its fetch by up to a third of the lead time. Old members began only 1 to 3 s later.
- **Partial fix.** About 8 members of each cohort, and all of a smaller one, fetch without a delay. Old members start when the header arrives, because clients know only them.
  The tester's script then passed with outages after 50, 100 and 200 ms.
  [Since then](../large-handovers.md), all members of both cohorts do.
- **Cost.** About 16 early requests per new cohort, and the same share of its replicas. The authority's upload limit is unchanged.
- **Failed attempt.** With early fetches by the new members alone, listings were still refused when the two cohorts shared no member.
- **Open.** The outage can still begin in the round trips between the announcement and the fetch, or before a large network's paced announcements reach the cohort.
  A descriptor is also stored only up to 3 s after its fetch, so a crash of all its holders in that time has the same effect.
  Closing the first gap needs the descriptor in the announcement, which changes a message. An old cohort cannot wait for the descriptor before it seals, because the successor may run without its knowledge.
- **Tests.** `TestCohortStartsAfterAnOutageThatFollowsItsAnnouncement` failed before the fix. `TestKnownIssueHeaderWithoutItsDescriptorHaltsTheCohort` is expected to fail.
