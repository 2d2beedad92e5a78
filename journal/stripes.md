# Stripes for large topics

## Problem

Each replica held its whole topic: 61 MB at 80,000 records. On 200 machines, a topic of 120,000 records [collapsed](where-the-time-goes-lists.md#four-times-the-topic) when its load jumped.
About 2,000 new replicas downloaded it at once, and a slot's deltas exceeded a bundle. The target is 250,000 records, with a replica of at most 64 MB. [spec/stripes.md](../spec/stripes.md) has the rules.

## One interleaved order instead of independent stripes

The plan was to key followers, demand, activations, hints and messages by topic and stripe. Reading the code suggested less: every lookup asks every stripe, so all stripes of a region
have the same load and need the same number of replicas. We did not build the plan, so this comparison has no measurements.

| | Independent stripes | Interleaved order (built) |
|---|---|---|
| Messages | a stripe in each probe, claim, activation and referral, whose encodings version 3 shares | unchanged: an address's stripe follows from its index |
| Demand | one report per stripe and lookup, and estimates that can diverge | one report and one estimate |
| A host | can have slots in several stripes, and so hold the whole topic again | has one slot |
| A split | one half keeps the list, and the other downloads from nothing | even and odd slots keep their halves. Nothing is downloaded, and counts and claims stay valid |
| A first lookup | must learn each stripe's servers | gets them with its pin |

The price: a stripe that is slower, or larger through ground keys, gets no more replicas than the others.

The header's `Widening` makes each change of depth two steps. Without it, seekers would ask merged stripes for records that are still being downloaded.
With eight stripes, "every eighth slot" would have ended all terms of one stripe in one epoch, so terms count within a stripe.

The capacity stays at 80,000, which gives the fewest stripes within 64 MB: four at 250,000 records and eight at 500,000. It is a field of the genesis, because a new parameter would change how version 3's ledger batches decode.

## The tail

`TestTailOfReturningSeekers` and `TestTailOfFirstLookups`: real code in virtual time, five regions, 1,000 peers, 2,000 records, 20% liars. Each row is one run, of 4,000 or 2,000 lookups.

| | p50 / p99 / p99.9, ms | Hedged fetches | kB | Datagrams |
|---|---|---|---|---|
| Returning, whole topic | 96 / 159 / 229 | 3% | 29.2 | 38 |
| Returning, four stripes | 101 / 203 / 221 | 17% | 31.5 | 55 |
| The same with one ballot per stripe instead of two | 102 / 205 / 294 | 15% | 30.5 | 45 |
| Four stripes, all liars withhold records | 105 / 280 / 900 | 21% | 30.4 | 53 |
| Four stripes, liars hide manifests (2,000 lookups) | 103 / 241 / 308 | 3% | 30.5 | 54 |
| First lookup, whole topic | 189 / 262 / 333 | 6% | 47.1 | 66 |
| First lookup, four stripes | 212 / 297 / 781 | 27% | 57.8 | 131 |

Four stripes move one hedge into the p99, which costs 44 ms. We kept two ballots: with one, a single liar decides whether its stripe lags or is busy.

**Failed:** 3% of first lookups fetch one stripe from a distant introduced server, because no near one has been measured yet. Racing two unmeasured referrals instead gave 211 / 309 / 859 ms, and was removed.

**A bug that a test found:** when one stripe lagged by two slots, most lookups swept its members. The other stripes' servers offered the same newer version three times, which used up the
offers before the common version was requested. Repeated offers no longer count.

## Whole topics against stripes

`TestCompareStripes`: two regions 106 ms apart with 24 candidates each, home links, 20% liars, and renewals every 150 s. The nominal capacity is 16 lookups/s per replica.
At 30,000 providers, the budget and the load are a quarter. Each column is one run, and overloads last three windows of 5 s.

| Providers | 30,000 | 30,000 | 250,000 | 250,000 |
|---|---|---|---|---|
| Stripes | 1 | 4 | 1 | 4 |
| 80% of the first 24 replicas are ready, s | | | 25 | 10 |
| Heap with those, members included, MB | | | 4,600 | 1,338 |
| 90% of 48 replicas run after the load starts, s | | | 25 to 30 | 15 to 20 |
| Age of the 90th percentile replica under load, s | 3.5 to 6.5 | 2.5 to 4 | 4 to 5.5 | 3 to 4 |
| Peers' egress per lookup at half the capacity, kB | 44 | 35 | 66 | 45 |
| The seeker's bytes there, kB | 31 | 33 | 38 | 41 |
| p50 / p99 there, ms | 96 / 272 | 112 / 232 | 104 / 496 | 208 / 744 |
| Complete per second at the capacity | 185 | 188 | 697 | 582 |
| One region at twice its capacity | 179, 173, 191 | 163, 167, 198 | 611, 580, 661 | 469, 446, 566 |
| Both regions at twice their capacity | 263, 212, 243 | 229, 160, 196 | not run | 617, 440, 549 |

**Whole topics serve more lookups from the same hosts, at both sizes.** A striped topic is as fast as its weakest stripe, and six hosts per stripe and region differ much: a tenth have 2 Mbit/s, and a fifth lie.
Longer lists should even that out, but we did not measure it. Stripes win in memory, start time and the cost of following, which are what limit a large topic. So the size chooses, and 30,000 providers stay whole.
This network is too small to reproduce the collapse: its tree has two levels.

## Overload

The first version collapsed under partial overload, as the [shelved stripes](replica-stripes.patch) had. Any stripe admits a pin, so the strongest one admitted the lookups. Three stripes then
sent records for a lookup that the fourth refused.

| Complete per second, one region at twice its capacity | 30,000 providers | 250,000 providers |
|---|---|---|
| All stripes in parallel | 145, 139, 181 | 298, 266, 452 |
| Busy stripes first, one at a time, in the same order for all seekers | 156, 160, 184 | |
| And no races or triple hedges while a stripe is busy | 163, 167, 198 | 469, 446, 566 |

The fixed order matters: with a random one, each stripe would refuse lookups that another has served. It costs a round trip per busy stripe, from a utilization of 60%.
At 250,000 providers, the worst window of either overload has 76% of the goodput at the capacity, and the three together 85 and 92%. The aim was 80%.

`scenarios/striped-overload.json` runs real processes: 80 serving peers with a budget of 0.5 Mbit/s, no liars, and 320 lookups/s for 30 s. The machine had no steal time, and no run had a violation.

| | At 160 lookups/s | Worst window at 320 | p99 from 5 to 10 s after it, ms | CPU per lookup, ms |
|---|---|---|---|---|
| Whole topic | 172 | 216 | 82 | 6.8 |
| Four stripes, in parallel | 171 | 165 | 131 | 11.2 |
| Four stripes, busy ones first | 171 | 172 | 142 | 12.0 |

The first and the last window of each overload complete more, because they borrow from their neighbors: 211 at most with stripes. **Stripes cost three quarters more CPU time per lookup** in this scenario.

## Cost at the target sizes

`TestSampleOfLargeTopicStaysSmall -large.striped`, one run. Its seekers are 80 ms from every server, and its servers have no bandwidth limit.

| Providers | Stripes | A returning seeker's sample, kB | Datagrams |
|---|---|---|---|
| 250,000 | 4 | 43.9 | 62 |
| 500,000 | 8 | 56.6 | 94 |

A replica holds 62,500 records at both sizes. That is 48 MB, scaled from the 61 MB that `TestReplicaOfOneStripeFitsItsMemoryBudget` measures at 80,000.

## Not done

- Polls and bundles still carry the hashes of all shards: 2 kB per slot at 64 shards without tags, beside 45 kB of deltas. In return, any replica can serve the whole shard tree.
- A topic that grows by 1,000 providers per second overshoots the capacity for the 50 s that a split takes.
- Each stripe has its own roots, so the root cohort answers that many times more polls.
- Merges have run only with 16 replicas.
