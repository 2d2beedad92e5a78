# N86: `filter-addrs=unknown` missed records without addresses

**Found by** a model tester. The response was an empty 200, which proves that nothing matches.

**Cause.** The filter looked at the signed addresses, of which there is always one, instead of those that the node returns.

**Fix.** It looks at the addresses that remain after malformed and private ones are omitted.

**Cost.** None.

**Test.** `TestRoutingFilter` and `TestPublicNetworkOmitsPrivateAddresses` fail without the fix. `routing-unknown-never-matches.mjs` failed for the tester, and passes.
