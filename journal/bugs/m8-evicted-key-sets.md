# M8: a seeker banned honest servers after it had evicted their cohort's keys

**Found by** a model tester, with concurrent lookups in 24 cohorts.

**Cause.** A request claims the keys that the seeker holds, and the server omits those. Other lookups evicted them from a cache of
16 cohorts before the response arrived, so the certificate seemed invalid.

**Fix.** Each search and each poll keeps the keys and descriptors that it has claimed until it ends.

**Test.** `TestEvictionOfClaimedKeysBansNoServer` fails without the fix.

**Reproduction.** `honest-servers-banned.mjs`: 144 bans before, none after.

**Cost.** Claimed keys stay in memory until their search ends.
