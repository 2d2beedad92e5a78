# Comparison with Kademlia

## Problem

The targets were at most half of Kademlia's p99 at 80 ms, and five times its lookups per CPU-second. A badly
configured DHT would meet both for us, so we tuned it first. We met the first target and missed the second.

Unless noted, runs had a 32-core AMD EPYC virtual machine to themselves, and the two sides alternated.

## Tuning Kademlia

| Scenario | Transport, α | Result of each run | Attackers in samples (20% of providers) |
|---|---|---|---|
| Loopback, 584/s, shared machine | TCP, 10 | 40.2 CPU ms per lookup | 34% |
| | TCP, 3 | 31.4 | 31% |
| Loopback, 802/s, 15 s | TCP, 3 | 29.6, 27.7, 28.6 | 31 to 32% |
| | **TCP, 1** | 25.0, 25.4, 25.1 | 26% |
| 80 ms, 99/s, 25 s | QUIC, 3 | p99 1,115, 1,107, 1,111 ms | 32% |
| | **QUIC, 10** | p99 950, 960, 991 ms | 48 to 49% |

The best setting differs by scenario, so each scenario gets its own. We had not expected α to affect fairness. A
likely cause is that a liar's reply is shorter, since it holds only accomplices, and so wins more of the parallel requests.
We did not try QUIC on loopback: an earlier library benchmark put a warm QUIC request at several times the CPU time of TCP.

Kademlia's returning seekers are serving peers. A separate host per seeker, as cohortnet gets, would have charged
it for thousands more connected routing tables. On our side the only tuning is four cohorts instead of 16.

## Latency: compare-wan, three runs each

| | cohortnet | Kademlia |
|---|---|---|
| p50 | 173 ms | 170 ms |
| p99 | 343, 343, 343 ms (1% histogram buckets) | 1,037, 962, 972 ms |
| Hot topic, p50 and p99 | 171 to 173, 257 to 260 ms | 95 to 96, 179 to 181 ms |
| Smaller topics | 173, 279 to 284 ms | 603 to 604, 5,429 to 5,441 ms |
| First-time seekers | 340, 432 to 436 ms | 521, 538 to 606 ms |
| Attackers in samples | 19.9 to 20.1% | 48.0 to 48.5% |
| Busiest peer | 0.6 to 0.7 Mbit/s | 4.8 to 4.9 Mbit/s |
| Busy cores | 3.3 to 3.7 | 13.9 to 14.4 |

The ratio of 0.33 to 0.36 depends on the mix. On the hot topic alone, a Kademlia peer with open connections is
faster than we are, though its answer is unverified: 47% of its 50-samples were more than a third attackers. Its tail
comes from topics with fewer providers than requested, where the caller waits for the whole walk, probably including a
5 s timeout on a departed peer. Timed to the last provider's arrival instead, which a caller cannot observe, its p99 is
522 to 524 ms and the ratio 0.66.

## CPU time: compare-saturation

| System | Lookups/s | CPU ms per lookup | p99 | Complete |
|---|---|---|---|---|
| Kademlia | 495 | 31.0, 29.9 | 42, 41 ms | 100% |
| | 802 (tuning runs) | 25.0, 25.4, 25.1 | 61, 65, 68 ms | 100% |
| cohortnet | 1,509 | 8.5 | 106 ms | 100% |
| | 2,121 | 8.8, 10.2, 11.0 | 178, 3,777, 5,910 ms | 100%, 99.85%, 99.10% |
| | 3,005 | 23.3 | infinite | 43.9% |

That is about 2.9 times Kademlia's efficiency at a sustained rate, and 2.3 times in the worst run at 2,121/s, not five.
No run had a violation.

We had predicted about 4 ms, from a roofline of 2.4 to 4 ms plus the rounds. The seeker processes alone took 4.9 to
5.4 ms per lookup in the sustained runs, and the peers another 3.2 to 3.3 ms. We had also expected the cost to fall with the
rate, as fixed work is spread, but it rose. We suspected garbage collection, since each of the 15,000 seekers holds about
280 kB. A profile of the seekers at 1,509/s, on a shared machine, refuted that: the BLS certificate takes 33% of their time, the
record signatures 24%, the transport 11% and background garbage collection 4%. Five times needs 5 ms in total, so it needs
cheaper peers as well as cheaper seekers.

Kademlia's own limit was not measured on an idle machine. Its run at 1,000/s there ended when a worker with 48 peers exceeded
20,000 open files, a fault of our packing. With at most 25 peers per worker, 1,000/s ran on the shared machine but was not
sustained: 93% complete, at 23.3 CPU ms per lookup. Against that figure our ratio is 2.7.
