# N85: public names under `.np` and five other domains counted as private

**Found by** a model tester. It was a regression of [H27](h27-private-hosts-in-dns-components.md): Delegated Routing and the libp2p router omitted such addresses.

**Cause.** The public suffix list has only a wildcard rule for these domains, which the bare domain does not match.

**Fix.** The check asks for a name under the domain.

**Cost.** None.

**Test.** `TestPublicNetworkOmitsPrivateAddresses` fails without the fix. `routing-omits-public-names.mjs` failed for the tester, and passes.
