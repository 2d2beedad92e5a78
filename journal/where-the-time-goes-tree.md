# Where the time goes with the replica tree and the new first lookups

## Questions

One machine cannot hold 40,000 peers and 200,000 seekers, so these need many:

1. How much of the [third release's tail](where-the-time-goes-cdaa3aa.md) do the replica tree, version confirmation, neighbor lists and introductions remove at full size, and what remains?
2. What do callers with `allow_partial` get in the two outages of `meshwork-outage`, now that partial samples are bounded?
3. Does one topic serve 18,000 lookups/s (`meshwork-hot`), where the third release stopped at 11,000?

Each scenario ran once and unchanged, on AMD EPYC virtual machines of 4 cores (8 with an authority) with a 1,500-byte MTU. Tunnels take part of those cores.
The checker found no violation in 6.0 million lookups, and attackers got their share within 0.01 points.

## The main job

Commit 05f04af, `meshwork-outage` from 80 to 235 s: 100 machines, 40,000 peers and 5,000 lookups/s. The limit is two regional round trips with jitter, the seeker's downlink and 3 ms of verification,
and for a first lookup also two authorities.

| p99, ms | Hot topic | Small topics | First-time seekers |
|---|---|---|---|
| Limit | 132 | 126 | 243 |
| Third release | 367 | 585 | 882 |
| **Now** | **250** | **354** | **482** |
| Over the limit | 1.9 | 2.8 | 2.0 |
| Quietest quarter of the machines | 235 | 330 | 449 |

**The two runs are not alternating ones.** The median machine lost 4% of its time to its host, against 14% then. The third release's quietest quarter had a hot p99 of 301 ms, so about half of the hot topic's gain
may be the machines'. [One quiet machine](five-regions.md) has the controlled comparison.

| Stream | hot | hot-first-time | hot-partial | other | other-partial |
|---|---|---|---|---|---|
| Lookups per second | 2670.5 | 30.9 | 299.5 | 1805.3 | 200.3 |
| Complete, % | 100.000 | 100.000 | 100.000 | 100.000 | 100.000 |
| p50 / p90 / p99, ms | 120 / 164 / 250 | 240 / 323 / 482 | 120 / 163 / 250 | 117 / 213 / 354 | 116 / 211 / 354 |
| kB per lookup | 42.4 | 53.6 | 42.4 | 29.7 | 25.2 |
| p50 / p99 in asia | 150 / 290 | 287 / 548 | 152 / 296 | 140 / 383 | 139 / 403 |
| p50 / p99 in europe | 101 / 222 | 189 / 427 | 101 / 217 | 90 / 340 | 88 / 311 |
| p50 / p99 in north-america | 127 / 245 | 238 / 436 | 126 / 242 | 117 / 357 | 116 / 357 |
| p50 / p99 in oceania | 96 / 203 | 247 / 383 | 96 / 207 | 90 / 252 | 89 / 245 |
| p50 / p99 in south-america | 118 / 242 | 224 / 445 | 118 / 240 | 109 / 423 | 107 / 415 |
| p99 on the quarter of machines with the least steal time / the tenth with the most | 235 / 340 | 449 / 724 | 240 / 357 | 330 / 458 | 323 / 445 |

| Mean ms of a typical lookup / of the slowest 1% | hot | hot-first-time | hot-partial | other | other-partial |
|---|---|---|---|---|---|
| late start | 0.9 / 6.4 | 1.2 / 4.6 | 0.9 / 6.4 | 0.9 / 5.1 | 0.9 / 3.5 |
| header | 0.0 / 0.5 | 89.7 / 85.2 | 0.0 / 1.1 | 0.0 / 2.7 | 0.0 / 4.2 |
| clock | 0.0 / 0.0 | 2.5 / 2.8 | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.0 |
| pin wait | 1.1 / 29.4 | 2.3 / 64.0 | 1.2 / 29.0 | 1.4 / 93.8 | 1.5 / 97.5 |
| pin round trip | 49.2 / 77.1 | 49.9 / 111.5 | 49.1 / 77.3 | 51.5 / 123.0 | 51.7 / 127.5 |
| pin transfer | 0.5 / 2.5 | 2.0 / 11.4 | 0.5 / 2.9 | 2.3 / 5.1 | 2.5 / 5.1 |
| probes | 4.1 / 41.9 | 27.4 / 87.1 | 4.1 / 43.2 | 6.3 / 125.2 | 6.2 / 127.8 |
| fetch wait | 0.2 / 57.2 | 1.4 / 79.6 | 0.2 / 59.2 | 1.3 / 10.5 | 1.3 / 5.3 |
| fetch round trip | 53.4 / 82.8 | 51.6 / 110.0 | 53.3 / 82.1 | 50.3 / 103.5 | 49.6 / 103.0 |
| fetch transfer | 7.0 / 19.0 | 8.5 / 26.2 | 7.0 / 20.7 | 0.7 / 4.2 | 0.1 / 0.7 |
| verification | 2.6 / 9.9 | 2.7 / 8.5 | 2.5 / 11.9 | 2.2 / 6.0 | 2.0 / 6.0 |
| other | 0.2 / 0.7 | 0.1 / 0.8 | 0.1 / 0.3 | 0.1 / 0.3 | 0.1 / 0.2 |
| Total | 119.2 / 327.4 | 239.3 / 591.7 | 118.8 / 334.1 | 116.9 / 479.5 | 116.0 / 480.6 |
| Number of calls | 2.9 / 5.2 | 6.9 / 8.2 | 2.9 / 5.1 | 3.6 / 6.0 | 3.6 / 6.1 |

| % of all lookups / of the slowest 1% | hot | hot-first-time | hot-partial | other | other-partial |
|---|---|---|---|---|---|
| Pinned at a server over 95 ms away | 0 / 16 | 2 / 50 | 0 / 17 | 1 / 69 | 1 / 68 |
| Hedged or repeated the pin | 8 / 48 | 21 / 46 | 8 / 46 | 14 / 74 | 14 / 76 |
| Fetched from a server over 95 ms away | 1 / 20 | 1 / 48 | 1 / 19 | 1 / 53 | 1 / 52 |
| Hedged or repeated the fetch | 5 / 53 | 8 / 46 | 5 / 56 | 4 / 11 | 4 / 8 |

| Per machine, of 100 | Median | 90% | Last |
|---|---|---|---|
| p99 of hot, ms | 239.9 | 259.8 | 702.8 |
| p99 of hot-first-time, ms | 427.3 | 617.5 | 1939.1 |
| p99 of hot-partial, ms | 239.9 | 278.6 | 928.6 |
| p99 of other, ms | 339.9 | 371.8 | 849.0 |
| p99 of other-partial, ms | 343.3 | 423.1 | 1190.8 |
| Computing in user space, % | 16.1 | 19.5 | 22.0 |
| In the kernel, % | 14.7 | 17.2 | 20.9 |
| Idle, % | 64.0 | 72.9 | 77.7 |
| Steal time, % | 4.0 | 19.7 | 44.2 |
| Some task waits for a CPU, % | 15.6 | 25.0 | 42.0 |
| Some task waits for the disk, % | 3.1 | 6.2 | 14.9 |
| Sent, Mbit/s | 21.8 | 27.3 | 42.8 |

| Role | Cores |
|---|---|
| authority | 1.81 |
| peer | 56.68 |
| seeker | 31.73 |

CPU time per complete lookup: 18.0 ms.

**Lookups still wait; the machines are two thirds idle.** The last machines were the slower ones, with up to 44% steal time.

- **Small topics are what stands in the way.** Of their slowest 1%, 69% pinned over 95 ms away, after 125 ms of probes and 94 ms of calls that gave nothing. One machine gave 155 ms with four cohorts, and virtual time 173 ms with 16,
  so expecting under 252 ms here was a wrong guess. In `meshwork-hot`, whose seekers return every 10 s instead of 40, the p99 was 268 ms. We did not trace why neighbor lists help less here. Servers that outlast the rotation would remove the search.
- **The hot topic's tail is a second fetch.** Half of its slowest lookups hedged it, for 57 ms on average.
- **CPU time is 18.0 ms per lookup** instead of 22.8, on quieter machines and against a floor of about 4. Nearly half of the machines' busy time is in the kernel.

## Outages

The same run continued. It predates the [wave](partial-samples-review.md) that shortens a seeker's first partial sample.

| Fault | Complete | Hot topic with `allow_partial` | Small topics with `allow_partial` |
|---|---|---|---|
| One region of five cut off for 60 s | hot: mostly 0%, small: 77 to 83%; all again 15 s after the heal (aim: 10; third release: 9) | 99% have at least 90% of their count. p50 2.6 s for a seeker's first, and 140 ms afterwards | about 2% refused; p50 3.0 s |
| 40% of the peers lost for good | hot: 0%, small: 0 to 12%, until the run ended 400 s later | full for 150 s, with a p50 of 170 to 215 ms after the first minute; then shrinking, and **empty from 310 s** | up to half refused; p50 2.6 s for the first four minutes |

A bounded sample replaces no lapsed lease, so it shrinks as the frozen leases end: 92, 77, 48, 24 and 5% of the count, in steps of 30 s from 160 s after the loss. The third release stayed full for 240 s, by its bias.
Only successors that serve can end that, and they are still drawn in their usual turn. The peers used 85 cores after the loss, 1.5 times their healthy 57.

## 18,000 lookups/s on one topic

Commit 67a61fd, `meshwork-hot` on 160 machines. The hot topic's load rises from 3,000 to 18,000/s between 10 and 15 s. All 19,795 writes were saved, the other topics stayed 100% complete, and the busiest honest peer sent 4.5 Mbit/s.

| Seconds | 0–10 | 10–20 | 20–30 | 30–40 | 40–50 | 50–70 | 70–100 |
|---|---|---|---|---|---|---|---|
| Hot lookups complete, % | 100 | 60 | 70 | 99.0 | 99.999 | 100 | 100 |
| Complete per second | 3,002 | 8,552 | 12,616 | 17,785 | 18,044 | 17,926 | 17,989 |
| p99, ms | 293 | infinite | infinite | 4,796 | 682 | 305 to 314 | 224 to 231 |

The third release was not run on this scenario, so the first 20 s have no comparison. Its ceiling in other runs was 11,000/s. From 35 s on:

| Stream | hot | other |
|---|---|---|
| Lookups per second | 17977.3 | 2003.6 |
| Complete, % | 99.999 | 100.000 |
| p50 / p90 / p99, ms | 124 / 178 / 440 | 105 / 143 / 268 |
| kB per lookup | 38.2 | 22.4 |
| p50 / p99 in asia | 150 / 477 | 131 / 323 |
| p50 / p99 in europe | 103 / 449 | 85 / 217 |
| p50 / p99 in north-america | 129 / 368 | 112 / 265 |
| p50 / p99 in oceania | 103 / 482 | 84 / 213 |
| p50 / p99 in south-america | 121 / 440 | 102 / 247 |
| p99 on the quarter of machines with the least steal time / the tenth with the most | 427 / 537 | 245 / 379 |

| Mean ms of a typical lookup / of the slowest 1% | hot | other |
|---|---|---|
| late start | 0.8 / 3.1 | 0.7 / 7.1 |
| header | 0.0 / 12.0 | 0.0 / 0.7 |
| clock | 0.0 / 0.0 | 0.0 / 0.0 |
| pin wait | 1.0 / 196.3 | 0.4 / 40.5 |
| pin round trip | 49.7 / 95.3 | 50.0 / 87.5 |
| pin transfer | 0.2 / 1.0 | 1.1 / 4.8 |
| probes | 4.8 / 166.5 | 0.1 / 76.1 |
| fetch wait | 0.2 / 109.6 | 0.3 / 20.5 |
| fetch round trip | 54.7 / 152.7 | 49.7 / 91.9 |
| fetch transfer | 9.6 / 18.2 | 0.5 / 5.4 |
| verification | 2.6 / 7.2 | 2.1 / 8.7 |
| other | 0.1 / 0.3 | 0.1 / 0.3 |
| Total | 123.7 / 762.4 | 104.9 / 343.5 |
| Number of calls | 2.9 / 6.3 | 3.6 / 5.5 |

| % of all lookups / of the slowest 1% | hot | other |
|---|---|---|
| Pinned at a server over 95 ms away | 1 / 37 | 1 / 28 |
| Hedged or repeated the pin | 8 / 62 | 7 / 58 |
| Fetched from a server over 95 ms away | 2 / 52 | 1 / 28 |
| Hedged or repeated the fetch | 6 / 39 | 4 / 21 |

| Per machine, of 160 | Median | 90% | Last |
|---|---|---|---|
| p99 of hot, ms | 427.3 | 476.7 | 815.9 |
| p99 of other, ms | 252.2 | 284.2 | 702.8 |
| Computing in user space, % | 24.1 | 28.8 | 33.2 |
| In the kernel, % | 18.2 | 20.9 | 23.0 |
| Idle, % | 53.7 | 62.8 | 73.2 |
| Steal time, % | 3.0 | 12.3 | 45.0 |
| Some task waits for a CPU, % | 24.4 | 34.8 | 58.5 |
| Some task waits for the disk, % | 2.0 | 3.6 | 14.0 |
| Sent, Mbit/s | 46.0 | 59.1 | 70.5 |

| Role | Cores |
|---|---|
| authority | 1.75 |
| peer | 102.79 |
| seeker | 93.83 |

CPU time per complete lookup: 9.9 ms.

By the windows above, the slowest 1% belong mostly to the first 15 s of that interval. They wait for pins and probes.
