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

A sweep waits for the slowest of 16 members, so its median already includes a hedge. With 16 cohorts it
also needs 16 descriptors per epoch. Replicas are not free: about 190 of them cost 0.35 cores, which at
this low rate is more than they save. They are the default, and the sweep is the fallback.

## How many, and who decides

The descriptor fixes an ordered pool, so the only open question is the length of the prefix in use.
Nobody coordinates it. A pin request says how many servers its sender chose from; the sum at one server
estimates the load of the whole network. A server that sees too few replicas recruits 32 random pool
peers and reports the larger count a second later. A split topic also gets 16 replicas per shard from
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

## Results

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

## What failed

- The budget first admitted a request and charged it afterwards. Concurrent responses overdrew it, which
  a test caught under the race detector. The check and the charge are now one step.
- Four recruit messages for invented topics could occupy a pool peer's on-demand slots forever. Requests
  for empty or idle topics are now evicted.
- A replica dropped a shard whose manifest entry went missing. After a 25 s regional outage on 48
  machines, all replicas downloaded the topic again while seekers fell back to sweeps of 13 rank fetches
  and 40 descriptor requests each, and the links never drained. Replicas now keep the last records as
  their base, and seekers do not sweep widely past replicas that report overload. A second change
  limits catch-up to three shards at a time and a fallback sweep to four.
