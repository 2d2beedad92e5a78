# H21: a watch that missed the replacement of its servers stayed stale

**Found by** model testers. It lasted until the cached header expired, up to 1 h.

**Cause.** A follower learns of headers only from the members that it polls, and a seek-only node does not poll for headers.

**Fix.** While it has no complete version, a follower asks for a newer header, with a backoff from 2 to 20 s. It does not after an overload reply.

**Cost.** During an outage, each followed topic adds one header query per 10 to 20 s.

**Test.** `TestWatchFindsTheCohortThatReplacedAllItsServers` fails without the fix.

**Reproduction.** `watch-keeps-old-header.mjs` and `watch-after-server-replacement.mjs`: stale after 90 s before, synchronized after 10 and 11 s.
