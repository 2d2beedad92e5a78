# N72: an IPv6-only node that had made no lookup needed an authority

Found by a model tester. The node was ready and idle for 70 s. Once the authorities stopped, 6 of 6 samples were refused.

**Cause.** Only a relayed call started the search for member relays, and headers come directly from the authorities.

**Fix.** A call to an authority's IPv6 address starts it too.

**Cost.** Up to 16 relayed probes after an idle node's requests for headers, at most once a minute in the long run.

**Test.** `TestCallToAnAuthorityStartsTheDiscoveryOfRelays` fails without the fix. `ipv6-idle-seeker-needs-authority.mjs` failed for the tester, and passes.
