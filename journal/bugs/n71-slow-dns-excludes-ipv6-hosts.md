# N71: a slow or partly failing DNS excluded IPv6-only hosts

Found by a model tester.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With lookups of 5 s, an IPv6-only host never joined. | Each lookup ended after 2 s. | Lookups run in the background for 15 s. | `TestSlowNamesBecomeEntryPoints` |
| After three of four names had failed for 2 s, a write was not saved within 25 s. | One known address deferred all names by 60 s. | A name without an address is tried again after 5 s. | `TestFailedNameIsRetriedAlthoughAnotherResolved` |
| With lookups of 5 s at its first start, an authority listened only on IPv4. | Its timeout was 5 s. | It shares the timeout of 15 s. | `TestSlowDNSShowsBothIPVersions` |

**Cost.** An IPv6-only host asks every 5 s for each name that has no AAAA record. With a silent DNS, a named authority starts up to 10 s later.

All three tests fail without the fix. `ipv6-slow-dns.mjs`, `ipv6-partial-dns-failure.mjs` and `authority-slow-dns.mjs` failed for the tester, and pass.

**A later find.** With lookups of 2.5 s, every `sample --genesis` was still refused: after 2 s its calls went to the IPv4 addresses, and failed at once.
A call that has no route now waits for running lookups until its own deadline. `TestFirstCallWaitsForSlowNamesUntilItsDeadline` fails without that.
