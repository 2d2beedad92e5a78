# N181: an IPv6 zone bypassed the filter of private addresses

- **Found by** a model tester. A public network returned `/ip6zone/eth0/ip6/64:ff9b::10.0.0.1`, a Teredo address of 10.0.0.1 and `/dns4/x.onion`.
- **Cause.** The filter's own rules applied only to the first component, and lacked Teredo and `.onion`.
- **Fix.** It skips the zone, checks both IPv4 addresses of Teredo, and omits DNS names under `.onion`.
- **Cost.** None.
- **Test.** `TestPublicNetworkOmitsPrivateAddresses`.
