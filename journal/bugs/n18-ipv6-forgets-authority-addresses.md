# N18: an IPv6-only node did not keep or try an authority's addresses (partly open)

- **Found by** a model tester. A new topic was not saved if three of four names failed, or had a second, lower AAAA record without a host.
- **Cause.** Any one answer replaced the whole table, and only a name's lowest record is used.
- **Fix.** Each name keeps its last address. The first script passes.
- **Open.** Only the lowest AAAA record is used.
- **Cost.** None.
- **Tests.** `TestRelaysOutlastFailingNamesAndARestart` in `relay`, and `ipv6-uses-one-address.mjs` in `test/knownissues`.
