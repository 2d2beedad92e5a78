# Replicas

## Problem

3,000 lookups/s of about 30 kB are 720 Mbit/s, and a volunteer gives a few Mbit/s. Splitting a topic
does not reduce requests, because 50 draws touch every shard. It does nothing for a hot topic with few
providers.

## Direct sweep against replicas

`scenarios/read-path.json`: 16 shards in 4 cohorts, 60 lookups/s, 80 ms, 20% liars, datagrams. The
variants ran side by side, four times, on a machine that other work overloaded.

| Route | Complete | p50, ms | p99, ms | kB per lookup | CPU ms per lookup, all processes |
|---|---|---|---|---|---|
| Replicas | 100, 100, 94, 100% | 197, 185, 1,111, 191 | 656, 350, infinite, 537 | 33, 32, 53, 31 | 46, 46, 49, 39 |
| Direct sweep | 100, 100, 85, 100% | 314, 281, 1,738, 350 | 1,410, 427, infinite, 957 | 49, 51, 97, 49 | 44, 42, 51, 36 |

On a quiet machine at 126e82e, side by side on 8 cores each, three runs, all lookups complete:

| Route | p50, ms | p99, ms | kB per lookup | CPU ms per lookup | of which seekers |
|---|---|---|---|---|---|
| Replicas | 168 | 260, 252, 270 | 28 to 29 | 38, 38, 36 | 5.0 to 5.3 |
| Direct sweep | 247 to 250 | 511, 379, 445 | 34 to 36 | 38, 36, 36 | 7.3 to 7.7 |

A sweep waits for the slowest of 16 members, so its median already includes a hedge.
Replicas are not free: about 190 of them cost 0.35 cores, which at
this low rate is more than they save. They are the default, and the sweep is the fallback.

## How many, and who decides

The descriptor fixes an ordered pool, so the only open question is the length of the prefix in use.
Nobody coordinates it. A pin request says how many servers its sender chose from; the sum at one server
estimates the load of the whole network. A server that sees too few replicas recruits 32 random pool
peers and reports the larger count a second later. A split topic also gets 16 or 32 replicas per shard from
the moment the split is announced.

An order signed by the directory was rejected without being built: generations are at least 8 s apart,
and a burst arrives within one.

## Holding the pinned version

A hedge is useless if the second replica lacks the version that the first one offered. A replica
therefore offers a version only after holding it for 600 ms. A hedged request also carries the
certificate, so that a replica can load a version that it missed.

After an epoch change, new members do not hold a replica's base root. The replica then sends 256 bucket
fingerprints (2 kB) and receives only the buckets that differ. A test bounds this at a tenth of the
topic for 10 changes among 1,200 records, across a split.

## First results

18 machines of 8 cores, 2,000 peers, default cohorts. Each cell has one run at commit ebf5462 and one at ee09bc2:

| Scenario | Complete | p99 of the first 5 s, ms | Steady p99, ms | Busiest honest peer, Mbit/s |
|---|---|---|---|---|
| `burst-unsplit` | 100, 100% | 832, 618 | 262, 260 | 6.1, 7.0 |
| `burst-splitting` | 100, 100% | 866, 655 | 260, 265 | 18.2, 31.1 |

The 6,000 seekers of these scenarios know only a header. In the first run they looked for their first
descriptor among random peers, and in the second they started at their bootstrap addresses. That saved
210 ms, but both scenarios still miss the limit of twice the steady p99. The egress peak while splitting
coincides with 110 registrations/s and exceeds what the read budget allows, so it probably comes from
proposers. On one machine both bursts saturate the CPU: 84 to 99.6% and 25 to 39% complete.

Killing the busiest fifth of the replicas and a third of the root coordinators raised the p99 from about
260 ms to at most 299 ms in three runs on one idle machine with 4 cohorts, and from 280 ms to 427 ms in one
run on several machines with the default cohorts.

## Bursts within 5 Mbit/s

Nearly half of the lookups in a burst's first 5 s are a seeker's first. Those took five round trips: a referral from an
authority, two for the descriptor, a pin and a fetch. Referrals now come with the header, and a padded pin request
brings the descriptor at once. The first 5 s then had a p99 of 340 to 403 ms at 0.35 of the size on a quiet machine.

At the same time the budget became strict. Two token buckets had allowed about 10 Mbit/s over 10 s. One sliding
window now allows a member 4 MB, and a member that has spent them serves nothing for up to 10 s. That exposed waste.
`burst-splitting` at full size on 15 or 16 machines, one run each:

| Commit | Change | Complete | p99 of the first three 5 s windows, ms |
|---|---|---|---|
| 39dca55 | strict budget, referrals | 98.4% | infinite, infinite, 4,049 |
| f97f66e | surge detection; members offer a settled snapshot; sweeps use referrals | 99.72% | 605, infinite, 2,038 |
| 46a6818 | only random choices count as demand; three claims start a replica; 1.25 Mbit/s each | 99.996% | 486, 432, 436 |
| b935d6f | members reserve bandwidth for replicas, for the reason below | 99.91% | 423, 4,214, 2,720 |
| 97c6f1e | smaller reserves; seekers try recruits when members are busy (10 machines) | 99.47% | 449, infinite, infinite |
| 5269e8b | members that never propose may use 85% of the budget, not 65% (10 machines) | 100% | 582, 532, 391 |

`burst-unsplit` went from 99.90% complete with a worst p99 of 1,755 ms at b935d6f to 100% with 521 and 516 ms at the last two commits.
In a burst's first 10 s, we estimate that descriptors, replica downloads and deltas need 470 MB from members that were allowed 480 MB.

The demand estimate had a feedback loop. A seeker's proven server was usually a member, which scaled that request up as
if it had been drawn from all servers. So the whole pool was recruited, and its deltas used up the members' budgets. Before
finding that, we let replicas copy deltas from each other after a random delay. Most such requests came too early, and we removed it.

## 30,000 records within 5 Mbit/s

Sending new seekers to the members broke `meshwork-full`, whose warmup is 3,000 new seekers per second on one topic:
at f97f66e its hot lookups started 1% complete. Descriptors alone asked for 650 kB/s from each root member. Replicas got no
deltas and went stale, and their seekers fell back on the same members. No smaller scenario had shown it.

Members now serve replicas first, and new seekers get a split topic's descriptor from the pool. We reproduced part of it with a
fifth of the budget and of the rate, 1,500 records and three regions, on a quiet machine, one run each:

| Commit | Complete in the first two 5 s windows | Recovery from a 25 s region cut |
|---|---|---|
| b41e259 | 97.6%, 82.4% | 19 s |
| cff54c7 | 100%, 99.9% | 13 s |

At full size, at da0f896, the hot topic was 78% complete in the first 5 s and nearly 100% after that, but only 51% complete 20 s after
a region cut had healed, while replicas downloaded 2.7 GB per 10 s. The small run lacks those 8 MB downloads. Large shards
then got twice the base replicas, and only shards with an expired base are paced. Neither change has a measurement of its own.

With those and renewals of 81 bytes in deltas (b935d6f), the start was complete and recovery took about 25 s. The strict budget still
has a price. Before it, on 45 machines, all but 4 of 4.5 million lookups were complete, recovery took 17.5 s and the load could rise to
15,700/s, at 23 Mbit/s. With it, on 30 machines, the figures are 99.897%, 25 s and about 9,000/s, at 6.3 Mbit/s. The machine counts
differ, so we do not know how much of this is the budget.

## Catching up without a common base

`hot-recovery.json` keeps all 30,000 records and scales down replicas, seats and lookups together. On 23 cores, 279cdbd took
23 s to recover from its region cut and reached 5.25 Mbit/s, much as the full run had. Earlier small runs had scaled down the
records too, which hid the cause: a bucket of a 1,875-record shard holds seven records, so one 81-byte renewal cost 2 kB.

Two designs were considered. Members could retain a minute of versions and their predecessors' seals as delta bases. Or a
server without the base could send every record issued since the base's timestamp, less 4 s, as a renewal. We built only the
second: it needs no state, and covers handovers, splits and outages of any length. Fingerprints then find the few other changes.

The other burst at an epoch change is that every seeker needs the new descriptor within one lookup interval. Attaching it to a pin
response in advance was rejected, because the larger response would lose the race and be canceled. Servers now offer its digest.

| Change, by itself | Before | After |
|---|---|---|
| Renewals before fingerprints: bytes per renewal, 200 among 3,000 records, half of the servers lying | 727 | 99 |
| Descriptor prefetch: pin traffic in the 40 s after an epoch change, 200 lookups/s, 160 seats, one run each | 261 MB | 41 MB |
| the same runs: busiest honest peer | 2.85 Mbit/s | 2.43 Mbit/s |

The prefetch moves bytes and saves none. All changes up to b66aab1 together, alternating on a quiet 32-core machine:

| | 279cdbd | b66aab1 |
|---|---|---|
| `hot-recovery`: recovery, s | 11, 10, 4 | 1, 1, 2 |
| egress, Mbit/s | 4.7, 4.1, 4.5 | 3.6, 3.7, 3.5 |
| worst p99 in the 35 s after the epoch change, ms | 501, 477, 532 | 415, 415, 440 |
| `burst-splitting`, half the rate, 4 cohorts: worst p99, ms | 411, 350, 403 | 403, 403, 357 |
| egress, Mbit/s | 5.6, 5.6, 5.2 | 6.4, 4.5, 4.6 |

Neither commit refuses a lookup at that scenario's epoch change, so it does not reproduce the refusals of `meshwork-full`.

Reviews found that renewal pages had the priority of round updates, that prefetches used the seats' reserve, and that a refused
fingerprint request discarded the renewals. The first fix for that let one busy server block all hedges for 2.3 s.

## What failed

- The budget first admitted a request and charged it afterwards. Concurrent responses overdrew it, which
  a test caught under the race detector. The check and the charge are now one step.
- Four recruit messages for invented topics could occupy a pool peer's on-demand slots forever. Requests
  for empty or idle topics are now evicted.
- A replica dropped a shard whose manifest entry went missing. After a 25 s regional outage on 48
  machines, all replicas downloaded the topic again while seekers fell back to sweeps of 13 rank fetches
  and 40 descriptor requests each, and the links never drained. Replicas now keep the last records as
  their base, and seekers do not sweep widely past replicas that report overload. A second change
  limited catch-up to three shards at a time and a fallback sweep to four; the [retry budget](overload.md) has replaced it.

## One bundle per round

Each replica of a 16-shard topic made 17 requests per round. Now every fifth one, a feeder, does that, and the others leave
one request with a near feeder, which answers as soon as it has the next version. Unlike the earlier attempt with random delays, no request comes too
early. There is only one level, because each level would add a timeout when a feeder lies.
[hot-topic-staleness.md](hot-topic-staleness.md) has the later changes to feeders and provisioning, and [replica-tree.md](replica-tree.md) the design that replaced them.

200 replicas in four regions, 300 renewals per round, the real transport in virtual time. Three runs each, side by side on a busy machine,
without system calls:

| | Requests per replica and round | CPU ms per replica and round, all peers | Mean age of the offered snapshot |
|---|---|---|---|
| All replicas ask the members | 17.1 | 7.1, 6.1, 5.8 | 1.84 s |
| Feeders | 6.4 | 5.6, 5.4, 5.5 | 1.92 s |

The gain is small: a replica's time goes into the pairing and the tree. The bytes also move from idle members to feeders that serve seekers.
