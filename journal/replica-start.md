# Starting replicas sooner

## Problem

`meshwork-hot` was complete only 50 s after its load had jumped, with a dip on the way. In virtual time, 8,000 peers carried no more than 2,000.

The figures up to [The first ten seconds](#the-first-ten-seconds) are from commit cff6254 and its predecessors. Unless stated otherwise, each figure is one run of `scale_long_test.go` in `internal/node/read/server`: the real read path in virtual time, with home
links, five regions and 20% liars. It charges no CPU time. **`meshwork-hot` itself has not run with these changes.**

## The floor

A record's key and signature take 96 bytes, so 30,000 records take at least 2.9 MB. When 224 replicas start beside 160 members and 32 running ones,
each can receive about 0.57 MB/s: 0.40 from the other new replicas, 0.11 from the members' share and 0.06 from the running ones.
That is 5.5 s with the datagrams' overhead. The descriptors and the seed shard come first and take about ten round trips, or 2 s.

| Median of a new replica's time | Before | After |
|---|---|---|
| Until its first request for records | 1.8 s | 1.7 s |
| The seed shard | 3.6 s | 2.0 s |
| The other 15 shards | 10.5 s | 7.1 s |
| Until 95% of 256 serve | 20, 21 s | 15 s |

## Changes

| Change | What the counts showed | Its own gain |
|---|---|---|
| A download encodes each record against the preceding one | 165 bytes per record, and eight round trips per shard | about 120 bytes and four round trips; the table above |
| An activation is a call that fails until the replica runs. Servers repeat it, and refer seekers only to the candidates that run | A peer ignores activations that are over a second apart, and each was sent once. Seekers were referred after a fixed 10 s, when none of 224 new replicas ran | 8,000 peers, 45 s into the ramp: 1,473 replicas before, 1,950 after, with the next row. The ramps differed, so this is only an indication |
| Descriptors are copied among replicas, three at a time | The resolver turns to the members after two other holders: 6,262 requests/s | By itself, 1,583 instead of 1,325 replicas after 40 s, and less than half of those requests |
| A parent keeps the parts of a split shard as delta bases | Children fell back on fingerprint buckets, and were 9 to 12 s behind | p99 5 to 10 s after a split: 832 to 2,072 ms before, 408 to 504 after, six runs each |
| A busy member leaves first snapshots to the replicas from 1.5 per seat, instead of from 256 | With ten seats that rule never applied, and snapshots took half of the members' bandwidth | p99 5 to 10 s into a topic's growth: up to 1,880 ms in 17 runs before, 1,024 to 1,488 in six after |

Servers also plan with their own bandwidth budget, and no longer only while they are busy. That was not measured alone.

The repeated activations start more of the replicas that some servers ask for. At a sixteenth of the size that made the split worse, from 947 to 1,367 ms,
until the last change. At a quarter of the size, about 980 replicas run where the planned load calls for 1,000.

## Results

A quarter of `meshwork-hot` (`-run SurgeIsAbsorbed/1024 -divisor 4`), from the start of the jump:

| From | 0 s | 5 s | 10 s | 15 s | 20 s | 25 to 50 s |
|---|---|---|---|---|---|---|
| Complete lookups/s, of 2,625 and then 4,500 | 1,779 | 1,851 | 3,268 | 4,384 | all | all |
| p99, ms | | | | | 448 | 216 to 240 |

At a sixteenth, the earlier code completed all lookups from 25 s, half of its time on real machines. We did not find that difference.
Those machines may have been short of CPU time: a start costs about 0.4 s of it per replica, and the seekers then send about 130,000 capacity queries per second.

`-run CapacityGrows -roster 2000`, at a twentieth of the budget:

| Roster | Replicas | Complete lookups/s |
|---|---|---|
| 2,000 | 2,000 | 1,760 |
| 8,000 | 7,061 | 8,091 |

About 90 replicas start per second there, instead of 20. Each needs up to 16 descriptors of 12 kB, five times that topic's records, from peers that send 26 kB/s.

## What failed

| Option | Result |
|---|---|
| 16 concurrent shards instead of 8 | 231 instead of 240 replicas after 14 s. The uplinks are the limit |
| For `burst-unsplit`: members stop inviting raced requests as soon as they activate | p99 of 1,616 and 1,632 ms instead of 1,640 and 1,736, in a model without the scenario's ramp |
| With that, members refuse no snapshot while there are few replicas | 1,496 and 1,504 ms. The transport refuses instead |

In that burst, nearly all slow lookups start between 1.2 and 1.9 s. First lookups need about 70 MB/s, half of it for two raced snapshots with their keys,
and the members have 68. Their burst allowance is spent about half a second before the first 256 replicas run. A refused seeker then waits a second for a retry token.

Pools still follow the cohorts. A larger `replica_pool_size` adds candidates, but also enlarges every descriptor that a replica downloads.

## The tests' own time

These tests took 440 to 790 s on little more than one core each. `testing/synctest` runs only simultaneous events in parallel, and jitter gave each datagram its own instant.
Deliveries are now rounded to 8 ms, and the surges run at a thirty-second of the size, for 60 s instead of 80. Together they take 146 s on six cores, and 16 GB.

## The first ten seconds

The tree completed fewer lookups than the feeders at the start of a surge. A log of each replica's start showed two causes:

- About 80 new replicas shared the uplinks equally, so all were ready late, and at random indexes. Seekers are referred only to a prefix in which most run.
  The feeders' 16 new replicas had the members to themselves.
- cdaa3aa follows the highest of many noisy estimates, and had 25 replicas before the jump. The confidence bounds gave 19.

Complete lookups/s in virtual time, at a thirty-second of `meshwork-hot`, with 20 s at 93 lookups/s before the jump. One run per row, on four cores.

| From the jump; offered | 0 s; 328 | 5 s; 562 | 10 s; 562 | 15 s; 562 | 20 s; 562 |
|---|---|---|---|---|---|
| Feeders | 328 | 491 | 408 | 432 | 472 |
| The tree as in cff6254 | 318 | 334 | 386 | 545 | 562 |
| Members supply the replicas in the order of their indexes, with half of their bandwidth instead of 30%; claims prevent no activation | 317 | 412 | 491 | 558 | |
| 16 shards at once from the members, 1 Mbit/s per replica instead of 1.3, and seekers that measure again after growth; two runs | 323, 318 | 485, 465 | 532 | 562 | 562 |

`TestSurgeIsAbsorbedWithAnyPoolSize/1024` has only 10 s before the jump:

| From the jump; offered | 0 s; 328 | 5 s; 562 | 10 s; 562 | 15 s; 562 | 20 s; 562 |
|---|---|---|---|---|---|
| Feeders | 308 | 377 | 363 | 416 | 446 |
| The tree as in cff6254 | 299 | 288 | 354 | 534 | 562 |
| All of the above, but 1.3 Mbit/s per replica and a reserve of 1.75 times the replicas | 328 | 519 | 546 | 562 | 562 |

Planning 1 Mbit/s would also have added 30% to the replicas at the peak. The reserve replaces that, only for topics that are slow to start, and only up to the direct replicas.
A direct replica now starts in 3 to 5 s, and the last ones in 7 to 13 s.

## Retried downloads

After a timeout, a download ran two shards at a time, whatever its link, so a replica of 300,000 records took 36 to 42 s. A new replica now has no such timeout. Other
downloads run one shard per 1,000 records that their last attempt received, from 2 to 32. A link of 256 kbit/s stays at two.
In virtual time, with 300,000 records in 256 shards, 80 ms and links of 10 and 50 Mbit/s, one replica starts in 9 s instead of 30, in one run each.
