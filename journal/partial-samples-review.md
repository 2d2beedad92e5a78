# Review of partial samples

An attempt to break [partial samples](partial-samples.md) by someone who had not written them. [The specification](../spec/partial-samples.md) has the resulting rules.

## Bias on real processes

`scenarios/partial-bias.json` and two variants, before any change: 160 peers, four cohorts of 22, leases of 60 s. 20% liars hold leases of 240 s, have ground all their keys into one
shard of four, and certify manifests with old or missing entries. Up to four runs shared three cores. Attackers were counted by their lease, independently of the checker, which found no violation either.

| Fault | Liars also | Bounded samples: split; unsplit | Attackers per requested provider | Bound |
|---|---|---|---|---|
| 40% cut off for 90 s | replay, abort selectively, claim proximity | 682; 642 | 19.0%; 20.7% | 20% |
| 38% killed | | 1,020; 4 empty ones | 21.5% | 28.7% |
| 36% killed | replay, abort selectively, hide manifests | 828; 44 | 24.8%; 27.3% | 28.1% |

The attack failed. The unbounded samples between the heal and the first complete snapshot had 26% and 42%. That phase, with incomplete shards, made the recovery take 13 s.

## Defects

| Defect | Test |
|---|---|
| With a coverage below 1, a liar can list the shards in which no honest provider matches. With 100 matches in 256 shards those are 68%, so one key gets 68% of all samples of one instead of 1% (calculated), and the result was `bounded`. | `TestLiarsChoiceAmongSparseShardsHasNoBound` |
| A stall was confirmed by the time that a search had, not by the servers that it had asked. Liars that delayed it or withheld the descriptor started one in a healthy topic. So did overload replies. | `TestSearchWithoutTheDescriptorConfirmsNoStall`, `TestOverloadConfirmsNoStall` |
| After a heal, one fast liar refused a strict lookup up to 8 s after the last confirmation. Two made a partial sample or refused `FindProvider` for 60 s. | `TestFastestLiarsCannotHideAHeal` |
| A kept report whose cohort a late header had ended failed every proposal of the even slots, for up to ten minutes and for all topics of the root cohort. | `TestReportOfAnEndedCohortFailsNoProposal` |

The seeker cannot repair the first by a smaller draw, because it does not know how many providers match in the missing shards. It now states that there is no bound.

## The wave

| Rule for settling | Verdict, calculated at 20% liars |
|---|---|
| k of n verified servers have answered | Liars answer first, so k must exceed their number: 16 of 32 fail with 1e-4. With 40% dead and silent liars only 15 answer on average. |
| Two offers of the nearest servers | The earlier rule. 4%, and more if liars supplied the hints. |
| Eight verified servers have had 400 ms | Chosen: 3e-6 if honest ones answer in time. It assumes a delay, so it never starts a stall, and refuses a strict lookup only after a confirmed one. |

Real processes: `long-outage` with 200 peers, cohorts of 31, five emulated regions, and 40% killed at 30 s. Each seeker returns every 20 s.
One run of each version, side by side on three cores, with 1.8% steal time. The figures are for the split topic, as p50; p95 in ms.

| Lookup | Before | With the wave |
|---|---|---|
| partial, 30 to 60 s: mostly a seeker's first in the stall | 2,543; 3,292 | 1,113; 3,104 |
| partial, 90 to 120 s | 134; 215 | 509; 657 |
| refusal, 30 to 60 s | 2,501; 3,104 | 2,502; 3,309 |
| refusal, 90 to 120 s | 2,502; 2,696 | 424; 503 |

**A rare seeker's partial samples became 375 ms slower where servers are dead.** That is the price of the third defect's fix. Without dead servers a wave takes one round trip,
and a seeker with a lookup every few seconds waits only for the first offer.

Traces showed that the descriptor took up to 2.4 s of a first lookup. The servers of the stale offers were meant to supply it, but each offer had made the engine avoid its
server, so the query went to random members first. A search with a wave now asks the offering servers directly. In another run, that took the first row to 661; 1,532 ms, and the
share of samples within 1 s in that window from 46% to 77% (39% before the wave).

Those runs had one timeout of 400 ms. It failed `TestSlowCompleteSnapshotBeatsFastDefectiveOnes` at random, whose honest servers take 480 ms in a healthy topic.
A first wave now has 700 ms, which adds up to 300 ms to the first row. That was not measured again.

## Open

- The first 30 s of an outage still miss the target of 95% within 1 s: the pass over the nearest servers, the descriptor and the wave follow each other, and each meets dead servers.
- A seeker's first strict lookup in a stall takes 2.5 s. Its second pass is what bridges a late round. A refusal with `no_snapshot` takes the whole timeout.
- The bound refers to the smallest honest population since the oldest shard. For a topic that has grown tenfold within one longest lease, a liar's old reports make it ten times as loose.
- By reading: a liar that certifies manifests with a verifiable stale report keeps honest coordinators from omitting an unverifiable one, until the members have fetched its descriptor.

## The wave after a heal

Starting every renewal with the wave failed the older `TestFailingLookupCostsAboutAsMuchAsSuccessfulOne`: 10 s after a stall, a lookup fetched eight complete snapshots, 59 datagrams against a limit of 35.

| First pass of a renewal | Lookup after the heal | Refusal and partial sample 7 s after a confirmation (limit: 205 ms at 80 ms round trips) |
|---|---|---|
| the wave | over the limit | within it |
| the usual hinted pass | within it | 320 ms |
| a hinted pass that ends at its first offer | within it | 240 ms |
| **the wave within 8 s of a confirmation, and otherwise the previous row** | within it | within it |

A seeker that returns later than 8 s thus pays one more round trip while the stall lasts. The latencies of real processes above predate this.
