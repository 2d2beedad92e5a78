# Lookups that stayed at zero

`meshwork-half` on 120 machines lost all complete lookups of its hot topic within 40 s, and did not recover in the next 100 s.
This entry has the diagnosis from its histories, and the changes, which were measured in virtual time. **We did not reproduce the collapse itself, so no measurement shows that they prevent it.**

## What stopped

Lookups and bytes are from 7 of the machines, and everything else from all. The ages are those of all topics' replicas.

| From, s | Hot, complete | Median idle CPU | Age, 10th and 50th percentile, s | Receipts/s | Signed records/s | Hot lookups with 30 calls or more, and their share of the calls | Peers send, receive, MB/s |
|---|---|---|---|---|---|---|---|
| 0 | 98% | 45% | 3.5, 4.1 | 1,061 | 1,019 | 0.6%, 3% | 339, 143 |
| 20 | 86% | 25% | 4.0, 5.5 | 973 | 1,003 | 4%, 16% | 646, 192 |
| 30 | 65% | 20% | 5.0, 6.1 | 901 | 985 | 14%, 40% | 639, 204 |
| 40 | 35% | 14% | 6.0, 8.0 | 806 | 1,013 | 10%, 29% | 651, 228 |
| 50 | 4% | 9% | 5.5, 8.8 | 621 | 1,118 | 3%, 10% | 614, 244 |
| 60 | 0 | 8% | 5.5, 11.5 | 600 | 1,491 | 0 | 706, 186 |
| 120 | 0 | 11% | 5.5, 10.5 | 431 | 3,752 | | 532, 372 |

1. **The cohorts stopped, not only the tree.** Up to 40 s, the youngest replicas aged by 2.5 s and the median by 1.4 s more. Cohorts 1 and 17 gave almost no receipt from 60 to 100 s, and at 85 s the authority had no complete result from 18 of 25.
   A topic in 40 shards needs nearly all of them, so no change to the tree could have helped after 60 s. From about 95 s, a quarter of all replicas aged by one second per second, which fits a stalled root cohort.
2. **The margin is 3 s.** At a low load the median replica is 4 to 4.5 s old. The share of complete lookups followed the share of replicas below about 7 s.
3. **CPU time was short on nearly all machines.** At 60 s, nine in ten had under 16% idle. With 20% liars, a quorum needs up to five of six honest members, so the slowest machines set each round's time.
4. **Sweeps amplified the onset.** At 30 s they made 40% of the hot calls, and over a third of them failed. They ended once no snapshot was fresh.
5. **A refusal cost as much as a success.** A stale one took 30 to 50 kB and up to 12 pins, so failure shed no load. The seekers' live heap grew from 22 to 82 GB. The `call_count` of a trace omits the background search of a known stall.
6. **All those pins went to the tree's roots.** This is from the code, and confirmed only in virtual time. The verified servers of most searches are the 16 base replicas of a region, which are all roots.
   7,000 lookups/s then offer each up to 900 pins/s. Overloaded servers make a search inconclusive, which fits the many known stalls that waited their whole 2.5 s.
7. **Replicas kept starting**, 200 to 500 at any time, while nothing was served. The histories do not name a replica's topic. We infer hot replicas, and shared servers that each follow several small split topics.

Of the peers' 600 MB/s during the collapse, about half went to other peers, against 70 to 80 MB/s without lookups. We could not divide that among downloads, repairs, repeated rounds and repeated writes.

## Changes

`TestMeasureStalledShard -stall` stalls one of 64 shards in two stripes, with 515 replicas in five regions and 100 lookups/s. We multiplied the replica count by 8 in `drawMemberPermission`, so that about a sixth of the searches asked members, as at full size.
One run per row, 15 to 20 s into the stall. Each row includes those above it. A complete lookup takes 20 kB here.

| Change | Pin responses per refusal, kB | Of those from members | Descriptors/s 5 s earlier, kB | Pins/s at the busiest replica |
|---|---|---|---|---|
| None | 15.2 | 6.7 | 817 | 21 |
| A strict search asks only for complete or later snapshots | 10.7 | 4.0 | 832 | 22 |
| Its renewal asks a hinted server first, whose offer the wave then names | 1.7 | 0.04 | 412 | 24 |
| Verified servers from the reserve, and no descriptor | 2.2 | 0.05 | 247 | 10 |

The descriptors' bytes depend on the slot in which the stall starts. The last row's two parts were not measured apart. Base replicas now get 2 of a search's 6 or 11 verified requests, and the busiest ones keep their hinted requests.
A manifest with an outdated entry used to disable the request for later snapshots, because a partial sample needs the best one. That is exactly the state in which one cohort has stalled.

**The number of calls is unchanged, at 12 per refusal.** Six verified ones are the least that keeps a false refusal at 6e-5.

**No growth while refused.** The first version held every topic. With an unsplit topic, 20 members and 200 lookups/s, it started 0 instead of 30 replicas in a stall,
but the recovery then took 1,717 instead of 403 kbit/s from the busiest member. So a topic without replicas still starts some. The gain for split topics is not measured.

## Review

**A starting reserve weakened the search.** Only 2 of its 6 verified calls could find a snapshot. Each reserve replica that reports none now causes calls to base replicas: 2*k* + 1 for *k* reports, and at most six.
The table has 24 misled seekers, 20% liars, and no snapshot at any honest reserve replica.

| | Runs | False refusals | Pins at honest base replicas in a stall |
|---|---|---|---|
| Before | 3 | 7 of 72 | 35 to 39 |
| After | 16 | 0 of 384 | 133 to 156 |

By calculation, a false refusal then has probability 8e-5, against 6e-5 with base replicas alone and 7e-4 with one call per report. Liars that all report no snapshot add 2.2 calls to base replicas per search on average.
Six calls after any report would add 3.5. A busy replica that omitted a redundant proof looked like a starting one, so it now sets `ServesRecords`. No test covers that flag under load.
Reserve replicas that are silent, or stale while the base replicas are current, cause no further call.

**The first partial lookup after strict ones** had full coverage in all but one of 1,152 cases, with hinted liars that offered a narrow manifest at once or after 2 s. Without its own wave, 9 of 24 had the liars' manifest.
It waits for at most 600 ms, so if the honest servers are slower than that, it still returns the liars' manifest, with its true coverage.
That one case recurred in 3 of about 3,700, with the same log each time. The strict search had drawn the members, so the seeker had the descriptor but no list pages. The partial search drew the replicas,
and asked the slow liars for those pages, which delayed its wave by 1.1 s. Such a wave now waits 200 ms for pages, and then asks the members. With pages denied, 3 and 4 of 24 samples were narrow before, and 0 of 240 after.
A seeker without the descriptor still needs it first: behind four slow liars, its wave ends after about 500 of the 600 ms at a round trip of 80 ms.
Its search also confirmed the stall again, which postponed the next renewal: `TestStaleSnapshotIsNeverComplete` failed 7 of 40 runs. It now ends with its wave unless a renewal is due, and 117 of 117 passed.

**Liars did not hold the growth.** A server judges only its own snapshot. With every fifth candidate silent, 80 replicas grew to 141 to 151 in 15 s, and stayed at 80 in a real stall.
One feigned request for records per 5 s lifts a server's hold, which only restores the earlier behavior.

## Tried or considered, and not kept

| Option | Result |
|---|---|
| Up to 2.5 s of delay per hop, 76 replicas | Ages reached 6.5 s and no lookup failed: children turn to the members. Delay in a shallow tree does not reproduce the collapse |
| Real processes on three shared cores, 800 lookups/s after a warm-up of 1,600 | 1% complete, but with ages of 2 to 4 s and steady receipts. The seekers' process starved, and nearly all refusals were `no_snapshot`. At 400/s, nearly all were complete |
| Base replicas before a sweep | Written, and removed unmeasured: it adds load to the roots |
| A backoff that refuses from memory | A seeker with one lookup per 10 s sheds nothing below a backoff of 10 s, and a longer one outlasts the overload by as much |

## Still open

- Where seekers and members share CPUs, only fewer calls shed load. A server's lookup filter cannot lower a wait that another process causes, and each dropped pin is repeated.
- Sweeps have no budget beyond the retry budget, which their own successes refill. Reserve replicas could precede them.
- After overload replies, requests for records still go to the base replicas. Passes without any snapshot still ask members.
- Providers signed five times as many records while receipts were missing.
- Shared servers grow, and start to follow split topics, however stale those are.
