# Refusals that looked like empty results, and the bias of repeated samples

**Found by** a model's review of the limits that the documents admit.

| Case | Verdict |
|---|---|
| Delegated Routing filtered a sample of 500, and returned 200 without a rare match | Fixed. Without a match it samples up to 10,000, and refuses if that is not the whole topic. Such a request costs up to 20 times the bytes. `TestFilteredResponseIsEmptyOnlyIfNoProviderMatches` fails without the fix. |
| `FindProvidersAsync` only logged a refusal | Fixed as far as the interface allows: it has no error result, so the refusal is now libp2p's `QueryError` event. `TestRefusedProviderLookupPublishesAQueryError` fails without the fix. A caller that reads only the channel still sees no provider. |
| Servers that withhold selectively bias the samples of a caller that draws again | Open, and impossible without a new assumption; see below. `TestRepeatedSamplesResistSelectiveWithholding` shows it. |

A retry can do one of three things, and each fails:

- **Draw new ranks.** Whoever caused the refusal has chosen between two samples.
- **Keep the ranks on a new snapshot.** The servers have seen them, so attackers can register keys that move their own records to those ranks. That bias has no bound.
- **Keep the snapshot.** It can be 8 s old when it is pinned, so a call more than 2 s later could miss a registration that was saved 10 s before it.
  `Resume` does this for a caller that accepts the first call's freshness. A sole relay can withhold for longer than any lease.

What remains is never to answer again, which gives one refusal a permanent effect. The bias of any outcome is at most the share of refused
samples divided by that of complete ones, so it needs a refusal rate that the caller can see.
