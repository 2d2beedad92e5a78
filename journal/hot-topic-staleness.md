# Why the hot topic turned stale

## Problem

`growth-full` was 91.1% complete: stale while the topic was unsplit, and for 50 s after the mass withdrawal. `burst-splitting` was 98.6%
complete, and `burst-unsplit` had a p99 of 3.4 s in its first 5 s. We suspected that replication lost its priority to lookups. It had several other faults.

## Method

Real servers, fetchers and transport ran in virtual time on a scratch copy of `readnet`, with home links, the 5 Mbit/s budget, and 10% of the
servers silent, withholding or corrupt. It skipped signature checks and has no cohort rounds and no CPU limit. Each figure is one run. Between the
first and the last build the transport also changed, so only the table of single changes isolates a cause.

| Model | Seats, pool | Load | Before | After |
|---|---|---|---|---|
| Growth | 48, 250 | 730 cold lookups/s, 100 arrivals/s, 24 s | 98.1% complete | 100%, p99 446 ms |
| Fast growth | 48, 250 | the same with 150 arrivals/s, 21 s | 92.7% | 100%, p99 447 ms |
| Withdrawal | 40, 200 | 500/s; 9,600 of 12,000 leave in 5 s | 96.2%; median snapshot 24 s old and rising | 100% |
| Burst | 160, 1,024 | that of `burst-unsplit` | p99 of the first 5 s: 1,544 ms | 357 ms |
| Split | 160, 1,024 | that of `burst-splitting`, 16 cohorts, a split announced at 1 s | 2,386 ms, 99.93% | 478 and 463 ms, 99.99% |
| Ramp | 48, 100 | 300 to 2,400/s on 16 shards | levels off near 1,800/s | near 1,700/s |

The ramp never turned stale, so saturated links alone do not do that. The arrival model below has 16 seats and 80 pool peers, and 6,000 providers arrive in 2 to 4 s.

## Causes, and the gain of each change

**A livelock.** A busy member sends one host about two pages. A delta from a recent base restarted at each member, so a replica that was three
pages behind could not finish until its base was 20 s old. Its attempts kept the members busy.

**Members did the replicas' work.** In the growth model the members were saturated while the median replica used 5 to 15% of its budget.
All replicas of an unsplit topic followed the members. New seekers reported their load only to members, so replicas told seekers that no replicas were needed.

**All replicas started at once.** Their downloads took 80 MB from the members in the two seconds in which those also served every lookup.

| Change | Model | Without | With |
|---|---|---|---|
| A delta continues at the next server | arrival | 97.8%, stale for 20 s | 100% |
| Withdrawals of 81 bytes | withdrawal | 96.2% | 100% |
| The timeout of an update grows with the change in population | arrival: worst median age | 9.2 s | 5.5 s |
| Steps of 128, 256, 512 replicas | burst: p99 | 1,273, 1,260 ms, if only loaded servers limit their steps | 410, 418 ms |
| A new seeker also reports to a replica | fast growth | 97.4% | 100% |
| A feeder supplies a delta that exceeds a bundle | fast growth: members' median utilization | 79 to 100% | 52 to 65% |
| A busy server omits announced headers | split: p99 | 1,692 ms | 513 ms |
| A preferred replica gets the proof with the first request | split: p99 | 1,020, 567 ms | 478, 463 ms |
| A busy near server still counts as near | growth: probes/s at members | 15,500 | 10,200 |
| No second wave of probes if round trips are uniform | burst: probes in the busiest second | 67,000 | 40,000, at the same p99 |
| Fewer activations for a small step | split: peak per second | 14,900 | 7,800 |

Feeders for unsplit topics and the seekers' preference for replicas have no measurement of their own.

### A test that required the overload

`TestSurgeIsProvisionedQuicklyAndNoiseIsNot` required half of the final replicas within 2 s. Steps reach that within 3 s, so **its limit is now later**.
We tried two designs to keep the old limit. Limiting the steps only at loaded servers leaves the test's idle server unlimited, and tripled the p99, as the table shows.
Doubling twice as often gave 573 ms, and still missed the limit. The test now also requires the estimate and 128 replicas within 2 s, and at most 128 in the first step.

## On real machines

0ab3c31 on 12 machines of 8 cores, one run each. It lacks the report to a replica, the feeder's long deltas, the early proof and the last change to the probes.
The earlier figures are from 30 machines of 3 cores. `growth-full` was not repeated for this entry.

| Scenario | Complete | p99 of the worst 5 s | Steady p99 |
|---|---|---|---|
| `burst-unsplit` | 100% | 1,277 ms, **missed** (twice the steady value) | 257 to 327 ms |
| `burst-splitting` | 99.992% | 2,229 ms, **missed** | 260 to 299 ms |
| `replica-kill` | 100% | 467 ms | 290 to 323 ms |

The models have 12 absent signers per certificate. With 45 that change each round, the burst model gives 1,276 ms: keys then take 36 MB/s
of the members' 65 or so. We suspect that cause, but did not count the signers of the real runs. If so, the remedy is more votes per certificate.

## Cost of replication

A manifest bears the start of its slot, and arrives 1.5 to 2 s later. Replicas expected it after 300 ms, so their feeders' hold time
expired and they asked the members. With a snapshot older than 5 s they skipped the feeders, which added load whenever rounds were late.

| Requests per replica and round; 256 replicas, 16 shards | Manifests after 1.4 to 2 s | after 4.5 to 6 s |
|---|---|---|
| Before | 12.3 | 18.4 |
| Feeders first, and up to three of them | 9.1 | 11.4 |
| Polls timed by the observed delay | 6.4 | 8.2 |

In a profile of 800 peers on 2.5 cores at 1,250 lookups/s, following took about 12% of the peers' time, two thirds of it for the certificate. The handlers of
lookups took about 9%. In that overloaded run the members' own manifests were up to 7.1 s old at the 90th percentile, and replicas added 1.3 s.
So under CPU overload, late rounds are most of the staleness. With peers on 1.2 cores, complete hot lookups peaked at 987/s (ead9739) instead of
585 (635a366), which includes changes to the transport. Both still fell by more than half at 1,800 offered, with hardly any stale result.

## What failed

| Attempt | Result |
|---|---|
| Remove `sweepReserve` | 7 of 1,200 lookups failed among mostly withholding servers, instead of none. With one free call per sweep, 4 did. It stays. |
| End every search for a snapshot at one time, with or without an offer | A partial sample lacked the time for its records. The planning of passes now settles, and the second timer is gone. |
| Ask the snapshot's server for the ranks first | p99 after killing a fifth of the replicas: 351 to 355 ms, against 344 to 359. Not adopted. |
| Members refuse snapshots from 60% utilization | Burst with 45 absent signers: 1,404 ms against 1,291. Not adopted. |
| Detect a surge from 4 requests, and refer to replicas 150 ms earlier | The same burst: 916 ms. Not adopted, since its false alarms were not measured. |
| Scaled-down scenarios on 8 to 12 cores | CPU time ran out, so they showed nothing about links. |

A first growth model was 90.3% complete, but after 24 s its seekers' ports wrapped around onto those of servers. We discarded that figure.
