# Where the time goes with regional lists, shared stripes and the shard tree

## Questions

1. Do shared stripes bring the p99 of small topics below 252 ms at full size? Virtual time was [wrong about that](where-the-time-goes-tree.md) before.
2. What do regional lists, header proofs and packed responses change for the hot topic, and for CPU time?
3. Do readers notice the splits of a topic that grows from 30,000 to 120,000 providers, and does it then serve 13,000 lookups/s (`meshwork-4x`)?

Each run was made once, on virtual machines of 4 cores (8 with an authority) with a 1,500-byte MTU. Tunnels take part of those cores, and processors differ between runs.

## One quiet machine

`cohortnet-bench run scenarios/five-regions.json --peer-processes 8` on 32 EPYC cores without AVX-512, the builds alternating. Every lookup was complete, every write was saved, and there was no violation.
The cores waited for their host for at most 0.7% of a run.

| Three runs | cdaa3aa | e92dfd79 |
|---|---|---|
| p99 of the hot topic, ms | 211, 195, 209 | 178, 160, 155 |
| p99 of small topics | 368, 372, 376 | 152, 163, 140 |
| p99 of first-time seekers | 630, 630, 656 | 354, 361, 343 |
| p50 of the hot topic | 101, 101, 102 | **104, 103, 105** |
| p50 of small topics; first-time seekers | 110; 279 to 287 | 95 to 97; 203 to 207 |
| kB per lookup: hot; small topics | 31.3 to 31.9; 17.4 to 17.7 | 30.0 to 32.1; 14.4 to 14.5 |
| p99 of a write, ms | 4,844, 4,563, 4,748 | 5,512, 4,256, 4,609 |
| CPU ms per lookup | 21.3, 19.3, 21.1 | 19.2, 18.8, 17.9 |
| Memory of all peers, MiB | 5,523, 5,394, 5,547 | **6,355, 6,516, 6,161** |

The figures in bold are worse in every run. We did not isolate their causes.

## The main job

`meshwork-outage` from 80 to 235 s: 100 machines, 40,000 peers and 5,000 lookups/s, all complete. We ended the runs early: the first after 240 s, and the second after its first fault.
The limit is two regional round trips with jitter, the seeker's downlink and 3 ms of verification, and for a first lookup also two authorities.

| p99, ms | Hot topic | Small topics | First-time seekers | CPU per lookup, ms | Median steal time |
|---|---|---|---|---|---|
| Limit | 132 | 126 | 243 | about 4 | |
| Third release | 367 | 585 | 882 | 22.8 | 14% |
| Replica tree and neighbor lists, 05f04af | 250 | 354 | 482 | 18.0 | 4% |
| Lists and shared stripes before their reviews, d75a932f | 270 | 252 | 432 | 16.5 | 6% |
| **After them, a57aec9d** | **209** | **252** | **340** | 17.0 | 3% |
| Over the limit | 1.6 | 2.0 | 1.4 | | |

**Regional lists first made the hot topic slower,** although virtual time had shown a gain. Of its slowest 1%, 46% pinned over 95 ms away. Seekers whose first measurement was noisy
[kept a wrong region](regional-replicas-review.md) for 30 minutes. After that fix and four smaller ones, 4% do. The tables are of a57aec9d.

| Stream | hot | hot-first-time | hot-partial | other | other-partial |
|---|---|---|---|---|---|
| Lookups per second | 2670.5 | 30.9 | 299.5 | 1805.3 | 200.3 |
| Complete, % | 100.000 | 100.000 | 100.000 | 100.000 | 100.000 |
| p50 / p90 / p99, ms | 115 / 149 / 209 | 217 / 262 / 340 | 115 / 149 / 209 | 106 / 146 / 252 | 105 / 144 / 250 |
| kB per lookup | 33.4 | 45.5 | 33.4 | 20.7 | 18.0 |
| p50 / p99 in asia | 142 / 235 | 255 / 361 | 142 / 238 | 137 / 320 | 136 / 317 |
| p50 / p99 in europe | 94 / 169 | 168 / 250 | 93 / 168 | 87 / 173 | 86 / 168 |
| p50 / p99 in north-america | 124 / 211 | 189 / 290 | 124 / 213 | 112 / 226 | 110 / 224 |
| p50 / p99 in oceania | 92 / 176 | 242 / 357 | 92 / 175 | 88 / 155 | 86 / 152 |
| p50 / p99 in south-america | 115 / 197 | 209 / 299 | 114 / 195 | 106 / 231 | 104 / 222 |
| p99 on the quarter of machines with the least steal time / the tenth with the most | 205 / 226 | 343 / 364 | 205 / 226 | 250 / 270 | 250 / 279 |

| Mean ms of a typical lookup / of the slowest 1% | hot | hot-first-time | hot-partial | other | other-partial |
|---|---|---|---|---|---|
| late start | 0.8 / 1.2 | 1.2 / 2.3 | 0.8 / 1.2 | 0.8 / 1.0 | 0.8 / 1.0 |
| header | 0.0 / 0.0 | 70.1 / 97.7 | 0.0 / 0.0 | 0.0 / 6.5 | 0.0 / 1.0 |
| clock | 0.0 / 0.0 | 19.3 / 18.9 | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.0 |
| pin wait | 0.5 / 10.1 | 4.7 / 18.7 | 0.5 / 11.0 | 0.2 / 12.2 | 0.2 / 11.1 |
| pin round trip | 49.2 / 62.4 | 54.6 / 71.5 | 49.1 / 62.2 | 50.1 / 68.2 | 50.4 / 69.4 |
| pin transfer | 0.2 / 0.4 | 0.4 / 0.5 | 0.2 / 0.4 | 1.1 / 4.0 | 1.0 / 4.2 |
| probes | 2.8 / 13.6 | 0.1 / 17.0 | 2.9 / 15.6 | 0.0 / 0.4 | 0.0 / 0.6 |
| fetch wait | 0.1 / 62.2 | 1.5 / 63.8 | 0.1 / 58.3 | 0.1 / 132.8 | 0.1 / 135.4 |
| fetch round trip | 53.0 / 68.8 | 52.3 / 63.8 | 52.8 / 70.0 | 50.1 / 92.2 | 49.6 / 86.0 |
| fetch transfer | 4.7 / 12.8 | 9.4 / 13.6 | 4.6 / 12.3 | 0.5 / 5.1 | 0.1 / 0.7 |
| verification | 2.5 / 4.0 | 2.8 / 3.9 | 2.5 / 3.6 | 2.3 / 3.0 | 2.1 / 2.5 |
| other | 0.2 / 0.2 | 0.1 / 0.1 | 0.1 / 0.2 | 0.1 / 0.1 | 0.1 / 0.2 |
| Total | 114.1 / 235.7 | 216.4 / 371.7 | 113.7 / 234.8 | 105.4 / 325.4 | 104.6 / 312.0 |
| Number of calls | 2.9 / 5.3 | 7.1 / 8.6 | 2.9 / 5.3 | 2.9 / 5.6 | 3.0 / 5.8 |

| % of all lookups / of the slowest 1% | hot | hot-first-time | hot-partial | other | other-partial |
|---|---|---|---|---|---|
| Pinned at a server over 95 ms away | 0 / 4 | 1 / 4 | 0 / 3 | 0 / 5 | 0 / 7 |
| Hedged or repeated the pin | 4 / 23 | 31 / 64 | 4 / 23 | 4 / 25 | 5 / 24 |
| Fetched from a server over 95 ms away | 0 / 9 | 1 / 5 | 0 / 11 | 1 / 26 | 1 / 25 |
| Hedged or repeated the fetch | 3 / 75 | 6 / 60 | 3 / 72 | 8 / 95 | 8 / 96 |

| Per machine, of 100 | Median | 90% | Last |
|---|---|---|---|
| p99 of hot, ms | 206.7 | 215.1 | 247.2 |
| p99 of hot-first-time, ms | 323.4 | 386.8 | 768.6 |
| p99 of hot-partial, ms | 206.7 | 230.6 | 267.7 |
| p99 of other, ms | 252.2 | 267.7 | 295.7 |
| p99 of other-partial, ms | 247.2 | 301.6 | 357.2 |
| Computing in user space, % | 16.1 | 20.1 | 24.2 |
| In the kernel, % | 11.9 | 16.6 | 20.2 |
| Idle, % | 67.8 | 76.2 | 83.1 |
| Steal time, % | 3.1 | 12.5 | 40.6 |
| Some task waits for a CPU, % | 10.9 | 20.1 | 30.8 |
| Some task waits for the disk, % | 3.1 | 5.8 | 11.1 |
| Sent, Mbit/s | 20.1 | 27.3 | 35.0 |

| Role | Cores |
|---|---|
| authority | 1.91 |
| peer | 56.86 |
| seeker | 26.39 |

CPU time per complete lookup: 17.0 ms.

**Lookups wait, and the machines are two thirds idle.** The last machines had up to 41% steal time.

- **Small topics stand in the way, in their second fetch.** Of their slowest 1%, 95% hedged or repeated it, and lost 133 ms. That happens to 8% of all their lookups, against 3% of the hot topic's and 3 to 4% in virtual time.
  The cause is unknown. The pin is no longer a problem: 5% of the slowest pinned far away, against 69% with neighbor lists.
- **CPU time has hardly changed.** The peers use 57 cores, as before, and the seekers 26 instead of 32. [Signatures and system calls](cpu-at-full-size.md) dominate a flat profile.

In the second run, one region was then cut off for 60 s. About 80% of the lookups stayed complete, which is all but that region's, except for 20 s in which the hot topic fell to 55%.
All were complete 5 s after the heal. Most cohorts evidently kept their quorums this time, so that is no comparison with the earlier run's 15 s.
Of 82,036 writes, 5,847 were not saved; we did not check that all were that region's. Neither run had a violation.

## Four times the topic

`meshwork-4x`, unchanged, on 200 machines with 140,000 peers. The hot topic grows until 340 s, and its load rises from 3,000 to 13,000 lookups/s between 480 and 490 s. Neither run had a violation.

| | Third release, 180 machines | 7a37df1f | e92dfd79 |
|---|---|---|---|
| Hot lookups complete while the topic splits | 57 to 63% for 60 s | 100.0% in every 10 s | 99.998% until 480 s |
| Hot p50 / p99 at 120,000 providers, ms | 138 / 390 to 500 | 124 / 343 | 129 / 436 |
| kB per hot lookup there | 54 | 36 | 37 |
| p99 of small topics there | | 391 | 411 |
| Hot lookups complete per 10 s from 490 s, % | 52 to 68 | **75, 35, 0, 1, 0, 4, 3** | **74, 50, 16, 1, 0, 1, 1** |
| Small topics complete after the jump, % | 89 at worst | 99.0 | 99.4 |
| Writes: unsaved; p99 | 0.05%; 7.7 s | 0.55%; 12.6 s | 0.26%; 8.6 s |
| Median steal time from 350 to 480 s | | 1% | 8% |

**Splits no longer refuse lookups.** With long leases counting half they also come later, about one per header: 7a37df1f made 15 further ones between 266 and 577 s. A burst of splits was therefore not tested.

**The jump in load now collapses the topic, which is worse than the third release.** It had not recovered when the run ended, 70 s later.

- Of the refusals, 84 to 85% are `stale`, for all shards at once. About one lookup in 14 ends `overloaded` or `unavailable`, close to the one in 16 that asks the members.
  We infer that the manifest stayed fresh, and that nearly all replicas fell over 8 s behind. No run recorded the replicas' ages.
- The slowest lookups made over 60 calls, which suggests sweeps of all shards. Cohorts that rotated meanwhile were flagged.
- The peers' heap grew by over 200 GB, which is about 2,000 new replicas of the whole topic.
- At 120,000 records, a slot's deltas exceed a bundle by our estimate, so each level of the tree fetches up to 60 shards singly.
- The machines were about 79% busy, and some task waited for a CPU over half of the time. We cannot tell how much that contributed.

**A wrong guess:** at 1/64 of the size the collapse did not occur, but [lagging replicas caught up slowly](regional-replicas-review.md). Fixing that, and lowering the priority of sweeps and downloads, only delayed the collapse by 10 s.
Untried: stripes, whose deltas fit a bundle and whose downloads are smaller; a budget for sweeps; and a limit on concurrent starts that follows the replicas' lag.

**Small topics are slow in this scenario,** whose seekers return every 20 s: a p99 of 710 ms until 480 s in e92dfd79, and 1.2 s in the first 10 s. In the first 100 s of 7a37df1f, the slowest 1% waited 245 ms for pins, and 69% of them then pinned far away.
Too few shared servers at the start would explain that, but we did not count them.
