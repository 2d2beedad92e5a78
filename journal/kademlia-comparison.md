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

## Latency: compare-wan at b935d6f, three runs each

| | cohortnet | Kademlia |
|---|---|---|
| p50 | 171 to 173 ms | 170 to 176 ms |
| p99 | 347, 350, 343 ms | 1,157, 985, 955 ms |
| Hot topic, p50 and p99 | 171, 257 ms | 95 to 110, 179 to 269 ms |
| Smaller topics | 173, 279 to 281 ms | 604 to 674, 5,427 to 5,574 ms |
| First-time seekers | 343, 458 to 496 ms | 520 to 564, 527 to 860 ms |
| Attackers in samples | 19.9 to 20.1% | 44.1 to 48.7% |
| Busiest peer | 0.4 to 0.7 Mbit/s | 4.6 to 4.8 Mbit/s |
| Busy cores | 2.7 to 3.1 | 16.9 to 17.5 |

Kademlia's first run, its slowest, waited most for the host's CPUs. Our first-time p99 was 432 to 436 ms while three
peers were raced for the descriptor; it now comes from one.

The ratio of 0.30 to 0.36 depends on the mix. On the hot topic alone, a Kademlia peer with open connections is
faster than we are, though its answer is unverified: in earlier runs 47% of its 50-samples were more than a third attackers. Its tail
comes from topics with fewer providers than requested, where the caller waits for the whole walk, probably including a
5 s timeout on a departed peer. Timed to the last provider's arrival instead, which a caller cannot observe, its p99 is
522 to 604 ms and the ratio 0.57 to 0.67.

## CPU time: the first measurement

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

That compared against Kademlia at 802/s, because a worker with 48 peers exceeded 20,000 open files at 1,000/s. Workers
now hold at most 25.

## CPU time at each system's limit

| System | Lookups/s | CPU ms per lookup | p99, ms | Complete |
|---|---|---|---|---|
| Kademlia | 1,000 | 24.4 | 551 | 100% |
| | 1,200 | 20.8 | 86 | 100% |
| | **1,403** | 18.8, 18.6, 20.2 | 97, 101, 5,567 | 100% |
| | 1,603 | 24.0 | infinite | 81% |
| | 1,799, 2,302, 2,800 | 20.8, 18.3, 18.3 | infinite | 85, 75, 62% |
| cohortnet, bc8d343 | 2,500 | 6.6 | 106 | 100% |
| cohortnet, b935d6f | **3,005** | 6.7, 6.9, 6.5 | 372, 776, 107 | 100% |
| cohortnet, bc8d343 | 3,506 | 7.8 | infinite | 93% |

We had assumed that Kademlia's 25 ms were a cost per lookup. Most of it is fixed: 400 more lookups per second took only
two more cores. So although we went from 8.5 to 6.7 ms and doubled our sustained rate, the ratio of the medians is
**2.8**, and five times means 3.8 ms.

| Part of our 6.7 ms | ms |
|---|---|
| Seekers | 4.3 to 4.5 |
| of which certificate, 41 signatures and proofs, at the speed of an idle machine | about 2.5 |
| Peers: serving, replicas and rounds | 2.1 to 2.2 |
| of which continues without lookups (2.3 to 2.5 cores) | about 0.8 |
| Authorities | 0.07 |

Verification, rounds and authorities are 3.4 ms before a datagram is sent. Five times needs cheaper cryptography;
[read-path.md](read-path.md) lists what we rejected.
