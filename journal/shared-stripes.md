# Shared stripes for small topics

## Problem

At full size, small topics had a p99 of [354 ms against a limit of 126](where-the-time-goes-tree.md), although virtual time showed 173 ms. Their servers were cohort members, which every epoch replaces.
Seekers prepared for that with [neighbor lists](lookup-tail.md): near servers probed the new members for them.

## Why virtual time missed it

`TestTailOfReturningSeekers` had 1,000 peers for 2,560 seats. Every near peer that a seeker knew sat in two or three cohorts, so lists hardly mattered. It also averaged a seeker's
second lookup with later ones. With neighbor lists, 16 cohorts and five regions:

| p99, ms | Second lookups | All returning ones |
|---|---|---|
| 1,000 peers, 1,000 seekers, every 40 s | 288 | 173 |
| 8,000 peers, 1,000 seekers, every 40 s | 335 | 243 |
| 8,000 peers, 4,000 seekers, every 40 s | 262 | 191 |
| 8,000 peers, 2,000 seekers, every 20 s | 361 | 307 |

The slowest 2% look as they did on machines: about 100 ms of calls that gave nothing, and then probes. Fewer of them pin at a distant server (10 to 19% against 69%), so the machines had a further cause that we did not find.

## The CPU budget

The target is 1,000 topics with 50,000 providers and 10,000 lookups/s. At 12 kB and 1.3 Mbit/s each, that takes 740 servers. A certificate costs 1.3 ms, and 72 cohorts certify 48 per second. These figures are computed:

| Who verifies | Cores | ms per lookup | Exposure to a forgery |
|---|---|---|---|
| Every server, every certificate | 46 | 4.6 | none |
| Only parents | 12 | 1.2 | leaves are exposed to their parent |
| Every server, at a certificate's first use | about 8 | 0.8 | none, but pins wait for the pairing |
| **20 roots all; the others one per round, and one offer in 16** | **2.7** | **0.27** | 15 seekers per server, who lose one near round trip |

A sample per bundle alone is not enough: a parent would forge only the cohort of the most popular topic, and last 72 rounds. Sampling the offers bounds the damage whatever the skew.
Roots verify everything, because each rotation gives a fifth of them a lying member, whose forgery would reach a quarter of the region.

## Design

[The specification](../spec/shared-stripes.md) has the rules. Three choices made it small:

- **The index and the records are separate.** An update always advances the index, which the certificate checks. A topic whose delta is missing is fetched on its own, and blocks nothing else.
  Handovers, range moves, splits and stalls then need no rule of their own: they are a whole index of a few kB, matched by root with the records that are held.
- **Slots are aligned,** so all roots poll at the same phase and take the same certificate. There is no poll schedule per cohort.
- **Seekers' probes start servers.** Eight estimators give the number, and a probed host asks them. No server has to find out which others are ready.

## Results

Virtual time: 8,000 peers with home links in five regions, 16 rotating cohorts of 160, 200 topics, 20% liars, and 2,000 seekers with three lookups each, of which the first is not counted. One run each.
The old build is the commit before the change. The new one also has other changes that arrived meanwhile, such as header proofs.

| Neighbor lists / shared stripes | p50, ms | p99, ms | Calls | kB at the seeker | Datagrams at the seeker | Datagrams that peers send | Servers' pairings |
|---|---|---|---|---|---|---|---|
| Every 40 s | 93 / 91 | 235 / **133** | 2.9 / 2.8 | 15.9 / 14.4 | 66 / 21 | 151 / 37 | 0 / 5.2 |
| Every 20 s | 98 / 91 | 307 / **138** | | 18.9 / 14.7 | 98 / 26 | 258 / 29 | 0 / 2.7 |
| All liars withhold records | 96 / 92 | 281 / **152** | | 15.6 / 14.2 | 65 / 21 | 146 / 42 | 0 / 5.2 |
| All liars offer hidden certificates | – / 92 | – / 354 | | – / 14.5 | – / 21 | – / 37 | – / 5.2 |

The old build did not finish the last row in six minutes of real time. The last five columns are per lookup, at only 50 or 100 lookups/s. The pairings are a fixed 260 per second for 80 servers, so 0.13 per lookup at 2,000 lookups/s.

`TestLargeStripeStaysCurrent` follows 1,000 topics with about 50,000 providers in 72 cohorts. A server starts in about 22 s, and then receives about 75 kB/s. With 47 servers and the mix of liars, all of 146,000
offers were complete, and the busiest peer sent 3.0 Mbit/s without any lookups.

**On real processes, a small network gains nothing.** `five-regions.json` was cut to 700 peers, 8 cohorts of 24 and 80 small-topic lookups/s for 90 s, on four cores without steal time. All lookups were complete, and the checker found no violation.

| | p50 / p99, ms | kB per lookup | CPU, ms per lookup |
|---|---|---|---|
| Neighbor lists | 94 / 144 | 6.4 | 14.8 |
| Shared stripes, two builds | 96 / 175 and 97 / 164 | 8.4 and 8.8 | 18.3 and 15.7 |

There a seeker can know every member, and no lookup of the old build or the first new one used a distant server. In that new build, 92% of the slowest lookups hedged a fetch. We did not find the cause of the extra 2 kB.
We deleted the neighbor lists for their results at 8,000 peers. Only a run at full size can confirm that.

## What failed

- **A refusal.** When all of a seeker's near servers withheld, they used up its retry budget, and it then asked its nearest members, who lied too, one per second. The members' pass after shared servers is now free and mostly random.
- **Children polled all cohorts** when a round needed two bundles, because they judged freshness after the first. 112 servers made 450 polls per second instead of 192. After the fix, 47 servers made 200.
- **An empty cohort has the root zero,** which also meant "send the whole index", so every child verified it in every round.
- **A cold region started too late** at 5 lookups/s: single reports gave the estimators too few samples. A seeker without servers now reports to three.
- **0.6% of the seekers took the network for uniform,** because their first eight round trips were alike. The header's regions now decide.
- **A first refresh ended more than 2 s after its lookup** in 9 of 160 runs, so `TestConcurrentFirstLookupsShareOneIntroduction` counted a request of its warm-up seeker.
  We first cut the delay from 1 to 2 s to 1 to 1.4 s. That was the wrong fix, because it concentrates the requests of a crowd. The test now closes that seeker.
- **A crowd at a cold start.** 8,000 new seekers within 4 s, in one region with 1,000 topics and one authority, had a p99 of 1.6 s over their next three lookups, all complete. That run predates two of the fixes above, and we did not repeat it.

## What stands in the way

[A later review](shared-stripes-review.md) added servers to quiet networks, and repeated the loaded run.

- No run has combined the large stripe with 10,000 lookups/s. Its updates take a parent 1.5 to 3 Mbit/s. A third of them are topic IDs and roots, which a child could derive.
- A hidden certificate costs a detour to a member, until the seeker has dropped that server. [Confirmation](version-confirmation.md) would prevent it, for two more calls in every lookup.
- **A quiet network is slower than with neighbor lists.** Below a few lookups per second and region there are no servers, and seekers probe the members again after a rotation, as first lookups do.
  With 600 real peers and 5 small-topic lookups/s in all, the p99 was 257 to 458 ms instead of 146 to 149. A lower threshold would cost each region about 50 pairings per second at 16 cohorts.
