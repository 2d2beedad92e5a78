# Shared servers under a rising load

## Problem

On machines, small topics had a p99 of [252 ms, and of 710 ms where seekers return every 20 s](where-the-time-goes-lists.md). 8% of their fetches were hedged, for an unknown reason. Virtual time showed 140 ms.

**Virtual time had never loaded a server.** Its runs had 2 or 3 lookups per second and server, against 13 on machines, or started the servers beforehand. `TestMeasureSharedServers` has the target's shape instead:
one lookup per seeker in a warmup of 60 s, and then a rate that triples in 60 s. All figures below are from it, one run each, with all seekers in one region of 40 ms, 16 cohorts, the mix of liars, and stubs for BLS and record signatures.
A region of the target has 2,000 lookups/s. These runs have 200 to 700, because a seeker takes about 0.5 MB.

## Causes

| Cause | Evidence |
|---|---|
| **Seekers stayed with the servers that started first.** One learned the number of servers only when it reported, which is one lookup in *n*/8, and never left a busy server | At 500 lookups/s, 10,000 records: 17% of the fetches were hedged while the busiest server sent 4.1 Mbit/s, and the next 20 s had a p99 of 1,290 ms. Once the load had spread, 2% were |
| **The most popular "small" topics are split.** Zipf's law gives the target three above 2,048 providers, with 24% of the lookups. A seeker visits each only every few minutes, so it needs referrals and probes first | With one such topic: a p50 of 184 ms for it, and a p99 of 359 ms for the whole stream |
| **The parents of a large stripe have no bandwidth for seekers.** They are the first slots, which every early seeker took. New servers also downloaded from them | At 43,000 records a parent sends 1 to 3 Mbit/s before any lookup |
| **A choice is 20 to 35 s old when it is used,** and a server took 20 s to start | Ready servers sent nothing for 20 s, beside saturated ones |
| A link that was never timed counted as slow, so its hedges came one at a time. Packed responses are mostly too short to be timed | 500 real peers: 35% of the fetches, and 14 of the 15 slowest hedged ones, at up to 429 ms |

The first cause fits the machines' 8%, but no run on machines has confirmed it.

## Changes

[The specification](../spec/shared-stripes.md) has the rules.

| p99, ms: whole run / worst 20 s | 10,000 records, 500/s | 20,000 with a split topic, 200/s | 50,000 with a split topic, 350/s |
|---|---|---|---|
| Before | 418 / 1,290 | 359 / 462 | not run; at 700/s, peers sent 79 kB per lookup from 40 s, and we ended it |
| Seekers leave crowded servers; twice the servers; split topics; triple hedges | 166 / 185 | 162 / 171 | 299 / 345; at 700/s 376 / 1,459 |
| And groups of eight, 48 downloads at once from near servers | | | **1,293 / 2,601** |
| The same with three times the servers | | | 171 |
| **And at least 24 servers, downloads mostly from members** | | | **175 / 187** |

We did not run the four parts of the second row alone. The split topic's own p50 fell from 184 to 101 ms.

**500 real peers** in five regions, with 10 topics, 150 lookups/s and 20% liars, had a p99 of 182 ms before and 153 ms after, one run each on shared cores. The slowest 1% waited 38 ms for their fetch instead of 92.

**A step to six times the load** (250 to 1,500 lookups/s for 20 s, 10,000 records) refused 1 of 29,995 lookups, at a p99 of 1.7 s. The next 20 s had 158 ms.

**The cost** is the reserve: about 2,000 servers for the target's 10,000 lookups/s instead of 740 (calculated). With their updates and downloads, peers sent 47 to 59 kB per lookup during the ramp instead of 36 to 44.
A slot of the large stripe has about 72 kB (calculated): 40 kB of renewals, 27 kB of index elements, and one certificate for each of the 15 cohorts that [root topics](split-bursts.md).

## A refusal by near withholding members

`TestLyingSharedServersCannotForceRefusal` refused a lookup once in CI, and in none of about 820 further runs. Seven of its 20 members are near and withhold records. Tests of each step found two faults.

| Fault | Rate | Fix |
|---|---|---|
| **A seeker found no shared server although half of them ran.** While its group started, it fell back on a page that contained that group. If the first wave drew only those slots, it gave up for 12 s | 2 of 8,720 seekers | The fallback ends before the seeker's own group: 0 of 20,721 |
| **Without shared servers, the sweep repeated the failed pass.** The five nearest members used up the retry budget. The engine penalizes silence only when another server answers, so the sweep asked the same members again, one per second | 20 of 20 runs of `TestNearWithholdingMembersCannotForceRefusal`, with the error of CI | The sweep asks silent holders last and the others in random order. For records, the reserve pays for three at once |

The second fault needs no shared server: five near lying members could refuse any lookup of an unsplit topic. We did not make the engine avoid the silent servers of every failed request, because an overload would then cost a seeker its proven servers.
Key, tag and shard requests get the new order, but still one call per token.

## What failed

- **Groups alone made it worse.** With 16 servers, half of the seekers took the first group, which is all parents, three of them on slow uplinks. Parents must be a minority, and must refuse seekers.
- **Downloads from near servers** take 30% of each one's bandwidth, exactly when they are short of it. A start was bound by round trips, not by the members' bandwidth, so more concurrency suffices.
- **A wrong guess: diverging versions.** A slot with a new record has two certificates, and a server keeps one. With 160 real seats, a second server lacked 6% of the versions, but only 21 of 4,010 fetches met a denial. We left that.
- **A stub for all Ed25519 batches** let liars corrupt headers, and refused 0.04% of the lookups. We first took that for a bug of the header cache.

## Rejected

| Option | Reason |
|---|---|
| No split below a cohort's capacity | It changes `split_threshold` and the write path of every growing topic, and only moves the limit |
| Small split topics without lists of their own | First lookups need those, and the topic would change its replicas at the fifth shard |
| The records with the snapshot | The seed must not precede the pin, so the response would need the whole topic. That fits 27% of the target's lookups, and changes the median but not the tail |
| A first fetch from a server that has proven itself | A withholding liar costs one hedge delay of about 65 ms, once per seeker, which stays below 200 ms. A liar can also pass any trial |
| Index elements without topic IDs and roots | It saves up to 30% of a slot, but a starting child needs them |

## What stands in the way

- Leaves become parents as *n* grows, and carry both loads until their seekers have returned once. They reached 4.6 Mbit/s.
- A topic of more than four shards, or a seventh one, still costs a seeker that seldom visits it three or four round trips.
