# N18: an IPv6-only node did not keep or try an authority's addresses

- **Found by** a model tester. A new topic was not saved if three of four names failed, or had a second, lower AAAA record without a host.
- **Cause.** Any one answer replaced the whole table, and only a name's lowest record was used.
- **Fix.** Each name keeps its last address, and calls try all its records, as they do for the network's own IP version.
- **Cost.** The first call waits 400 ms for each dead record.
- **Tests.** `TestRelaysOutlastFailingNamesAndARestart` and `TestCallTriesEachIPv6AddressOfAnAuthority` in `relay`. Both scripts pass.
