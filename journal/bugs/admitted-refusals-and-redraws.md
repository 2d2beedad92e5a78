# Refusals that looked like empty results, and the bias of repeated samples

**Found by** a model's review of the limits that the documents admit.

| Case | Verdict |
|---|---|
| Delegated Routing filtered a sample of 500, and returned 200 without a rare match | Fixed. Without a match it samples up to 10,000, and refuses if that is not the whole topic. Such a request costs up to 20 times the bytes. `TestFilteredResponseIsEmptyOnlyIfNoProviderMatches` fails without the fix. |
| `FindProvidersAsync` only logged a refusal | Fixed as far as the interface allows: it has no error result, so the refusal is now libp2p's `QueryError` event. `TestRefusedProviderLookupPublishesAQueryError` fails without the fix. A caller that reads only the channel still sees no provider. |
| Servers that withhold selectively bias the samples of a caller that draws again | Open. The node cannot tell a retry from a new sample, and a sole relay can outlast the 25 s of `Resume`, after which the snapshot must not be used. `TestRepeatedSamplesResistSelectiveWithholding` shows it. |
