# Delegated Routing gave a false empty answer for `/dnsaddr` providers

**Found by** a model's review, from reading.

**Symptom.** `filter-addrs=tcp` dropped `/dnsaddr/NAME`, although it can resolve to a TCP address. The empty response counts as proof that nobody matches. `Last-Modified` was missing.

**Fix.** A `/dnsaddr` address passes every positive filter. Only a negation of a protocol in its own text removes it. `Last-Modified` is the time of the lookup, as the specification defines it.

**Rejected.** Resolving first, which the review cites as the specification's recommendation. One request examines up to 10,000 providers, who choose the names, and each name can lead to further ones.
A bounded resolver would still have to keep what it has not resolved, and providers with slow name servers would delay every response. The results would also be unsigned.

**Cost.** A client can get a provider whose name resolves only to protocols that it has filtered out.

**Tests.** `TestRoutingFilter` and `TestRoutingResponseStatesTheTimeOfItsResolution` fail without the fix.
