# Why the target's burst failed

`meshwork-target` ran once, with 4ef0c6e0 on 240 machines of 8 cores. It served 25,000 lookups/s almost completely. In the burst (220 to 280 s: 23,750 hot and 6,250 first-time lookups/s) it failed, and it had not recovered at 330 s.

Lookups and peers' traffic below come from four machines: one with an authority, and three without. CPU time and replica counts come from seven, which include all four authorities.
Network-wide figures are extrapolated from them. No server counted its requests by method, and the CPU profiles span the whole run. No experiment has confirmed an inference.

## Measured

| From, to (s) | Hot: complete, % | Calls per lookup | With a header phase over 10 ms, % | Most frequent refusals | First-time: complete, % | Median header phase, ms |
|---|---|---|---|---|---|---|
| 150, 210 | 100 | 6.7 | 0 | | 100 | 89 |
| 220, 225 | 98.5 | 8.7 | 2 | `unavailable` | 97.1 | 143 |
| 225, 230 | 93.3 | 12.5 | 6 | `unavailable`, `overloaded` | 90.8 | 301 |
| 230, 240 | 62.4 | 17.9 | 21 | `unavailable`, `overloaded` | 16.4 | 1,020 |
| 240, 260 | 18.7 | 21.2 | 33 | `stale`, `unavailable` | 1.2 | 5,000 |
| 260, 285 | 0.2 | 8.9 | 15 | `stale` | 0 | 3,263 |
| 290, 330 | 11.6 | 22.0 | 57 | `unavailable`, `stale`, `overloaded` | 1.6 | 1,126 |

The first refusals of both streams were `unavailable`. `clock` and `no_header` dominated first-time lookups from 230 s. The small topics stayed at 88% or more, and were at 98 to 99% after the burst.

| Honest replicas on seven machines, window at | 110 s | 200 s | 220 s | 240 s | 260 s | 320 s |
|---|---|---|---|---|---|---|
| Fresh | 382 | 341 | 344 | 303 | 180 | 236 |
| Stale (over 8 s) | 43 | 28 | 30 | 100 | 221 | 179 |
| Starting | 9 | 6 | 47 | 41 | 33 | 33 |
| Total | 434 | 375 | 421 | 444 | 434 | 448 |

| Peers on four machines, about 670 of them reachable | 170 to 200 s | 220 to 240 s | 295 to 325 s |
|---|---|---|---|
| Sent, Mbit/s | 176 | 367 | 270 |
| Peers above 0.5 / 2 / 3 Mbit/s; their budget is 5 | 100 / 21 / 5 | 197 / 65 / 29 | 167 / 37 / 20 |

- **CPU.** From 180 to 200 s and from 220 to 240 s, the three machines without an authority had 30 to 55% and 16 to 21% idle time. Some task waited for a CPU for 13 to 29% and 46 to 52% of the time.
- **Authorities.** Each used 0.8 to 1.5 cores, in the burst as before it. In the burst their machines had 7 to 22% idle time. One had 20 to 30% steal time and 10% idle time even before.
  In its profile, introductions took 3% of the CPU time, `resolve` 5%, and check-ins 16%. Their links had no rate limit.
- **Headers.** The first receipts of successive generations were 17 to 20 s apart, except for 26 s and then 13 s around 266 s. Publication times were not recorded. Consensus slowed from 3.1 to 1.9 blocks/s.
- **Cohorts.** At least 65 of 67 issued receipts in every 10 s of the burst. At 280 s, every authority reported 49 of 67 without a complete result for 15 s, although 88 to 97% of the small topics' lookups were complete. We did not resolve that difference.
  From 260 to 270 s, the median `stale` refusal named all 64 shards.
- **After 290 s,** the most frequent error in the hot refusals was `overloaded` from `fetch-shard-tree`: 6,299 times, from 186 addresses. A cohort has about 200 members.

## From the code

- A striped topic has at most half of a region's hosts as replicas, and at most 4,096 (`replicas.Draw.computeLength`). That is 20,000 here, of which 16,000 are honest: **467 on seven machines**.
- A fetch that fails without several `overloaded` replies starts a sweep (`fetch.Client.sweepShards`). It needs the shard hashes, **only from the root cohort**, and referrals to the shards' cohorts, **only from the authorities**.
  `Resolver.FetchReferrals` takes 16 cohorts per query, so 64 shards take up to four queries, each with retries. No rate limit precedes that preparation.
- After overloaded replicas, and after a pin's first failed pass, `Resolver.LocateTopic` asks the entry points. Without bootstrap peers, those are the authorities.
- Referrals, timestamps and introductions share `ClassReplication`, below check-ins. All sources without a token share one allowance per class, which covers 7,500 introductions/s or 3,000 queries/s. Every first-time seeker asks every authority.

## Inferred

**The replicas limited the burst first.** The hot load doubled, but the lists were nearly exhausted: the total stayed between 432 and 451 of 467 from 240 s on. That total includes retired replicas and those of small topics, so it is an upper bound.
The fresh replicas did not grow at all. Their total bandwidth sufficed, but the load was uneven, and the machines' CPUs were contended. The data cannot separate the busiest replicas' bandwidth from that CPU wait.

**The authorities failed about 10 s later.** 6,250 introductions/s take 83% of the allowance without a token, and the failed hot lookups added their queries. The authorities' CPU time did not rise, so the limit was
admission, the CPU wait of their machines, or [the transport's mutexes](directory-and-kademlia-figures.md). Whether they would serve 6,250 first-time seekers/s alone is not known.
Staleness of the whole topic came last, from 245 s. It fits an overloaded root cohort, which certifies the manifest and feeds the replica trees.

**The failure sustains itself.** With 43% of the replicas stale, a lookup probably meets one in some stripe, and sweeps. After the burst, 57% of the hot lookups had a header phase: 7,800 per second, six times the first-time seekers.
They keep the authorities overloaded, which explains `clock` and `no_header` at 1,250/s. They also keep the root cohort overloaded, from which lagging replicas need the same hashes. The run ended 45 s after the burst, so a later recovery is not excluded.

## The tail before the burst

| Hot p99, ms | 90 to 150 s | 150 to 210 s |
|---|---|---|
| Three machines without an authority | 940 to 1,052 | 527 to 589 |
| The authority's machine with 20 to 30% steal time | 2,493 | 1,226 |

Four of the report's seven machines ran an authority, against 4 of 240 in the network, so its 1,468 ms from 90 to 210 s probably overstate the network's p99. The tail was also still falling: most replicas had started by 110 s, and the share of
hot lookups that fetched from over 95 ms away fell from 26% (60 to 90 s) to 13% (150 to 210 s).

| Three machines without an authority, 150 to 210 s | Share, % | p50, ms | p99, ms |
|---|---|---|---|
| Near servers, no hedge or retry | 66.5 | 133 | 289 |
| Near servers, with one | 28.6 | 209 | 593 |
| A reply took over 95 ms, no hedge or retry | 1.2 | 275 | 471 |
| A reply took over 95 ms, with one | 3.5 | 337 | 1,894 |

Verification and late starts took 5 ms of a typical lookup, so idle CPU time could not help. The time goes to sequential calls after a slow or failed one. A lookup needs every stripe, 20% of the servers lie, and 8 to 10% of the honest replicas were stale.
The traces do not say which of those caused a hedge.

## Changes to try first

None is built or measured.

1. **Bound the preparation of sweeps.** Treat stale or lagging replicas of a striped topic like overloaded ones: try other proven replicas, and then refuse. Take the hashes from a replica before the root cohort. A rate-limited sweep must remain, because liars can imitate lag.
2. **Keep returning seekers away from the authorities.** Take referrals and further replicas from peers and the lists' pages, back off across lookups, and admit introductions before referrals.
3. **Stop naming stale replicas,** and find why 8 to 10% are stale without overload. That should also shorten the tail.
4. **Spread seekers over the running replicas** before raising the lists' length: about 220 honest replicas ran on four machines, and only 100 peers sent over 0.5 Mbit/s.
5. **Measure** an authority's requests and refusals per method and second, on a machine of its own, with 6,250 first-time seekers/s and no other load. Run for at least 120 s after the burst.
