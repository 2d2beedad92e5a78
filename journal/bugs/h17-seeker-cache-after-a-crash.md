# H17: a seeker that was killed needed an authority

**Found by** three model testers. After SIGKILL and a restart without authorities, every lookup was refused with `no_header`.

**Cause.** A seeker stored its cache only at a clean stop. Other modes stored it with their polls, so not in their first minute.

**Fix.** Every peer with a directory stores a changed cache within 250 ms of its first header, and then at intervals that grow to a minute.

**Test.** `TestKilledSeekerKeepsItsHeaderAndReferrals`. All three reproductions pass.

**A regression of this fix.** The cache was now saved before the first poll, and the contacts from that poll did not mark it as changed. A peer without a seat
then restarted without any contact. `TestEveryPeerRestartsWhileAllAuthoritiesAreDown` failed in 5 of 38 runs. An authority's response now marks the cache
(`TestContactsThatFollowTheFirstSaveAreStored`).

**Cost.** A few more disk writes in a peer's first minute.
