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

## CPU time: 1820a8e against d8e7626 and Kademlia

`compare-saturation.json` with `--set saturate=false`, and `rate_scale` 3 for cohortnet (3,005/s) or 1.4 for Kademlia (1,403/s,
through the `bench/compare` of d8e7626). The three ran in turn, three times.

| | Kademlia | d8e7626 | 1820a8e |
|---|---|---|---|
| CPU ms per lookup | 22.1, 19.1, 18.8 | 6.47, 5.97, 6.10 | crashed, 6.48, 6.84 |
| Complete | 97.4, 100, 100% | 100% | 100% |
| p99, ms | infinite, 766, 96 | 357, 31, 106 | 48, 96 |
| p99.9, ms | infinite, 1,745, 165 | 717, 114, 155 | 776, 761 |
| kB per lookup, hot topic | | 25.2 to 26.4 | 18.3 |
| kB per lookup, smaller topics | | 36.0 to 36.9 | 16.9, 18.6 |
| Peer cores | | 5.8 to 6.2 | 6.2, 6.8 |
| Seeker cores | | 11.9 to 13.0 | 12.9, 13.3 |
| Seeker memory, GiB | | 8.2 to 8.3 | 3.1, 3.2 |
| Attackers in samples | 26.1 to 26.3% | 20.0% | 20.0% |
| Busiest peer, Mbit/s | 71, 48, 40 | 2.7 to 2.9 | 3.0, 3.1 |

Bytes and memory fell, but CPU time did not. The ratio of the medians to Kademlia is **2.9**, against 3.1 for d8e7626 and a revised
target of 4. No finished run had a violation. The crash was an index out of range in a peer process. We kept no stack trace; the
likely cause is an unchecked sender index in the liars' code, which 4c6eed3 fixes. The baseline 13ee1cb was not rerun.

## Four regions on a host short of CPU: e3c9073

The host was contended, so these runs of `regions.json` do not test the latency targets. Kademlia ran alone, alternating with
d8e7626 and e3c9073, which ran simultaneously and unpinned on the same 32 cores. Each run took 150 to 160 s.

| | Kademlia | d8e7626 | e3c9073 |
|---|---|---|---|
| Wait for the host's CPUs, core-seconds | 2,895, 1,907, 1,215 | 2,414, 1,910, 311 | the same runs |
| Complete | 47.1, 99.98, 100% | 96.0, 100, 100% | **0, 27.9, 98.35%** |
| Peer cores | | 4.2, 3.7, 4.8 | 9.2, 11.5, 6.6 |
| Third run: hot topic, p50 and p99 | 102, 350 ms | 80, 482 ms | 65 ms, infinite |
| Third run: smaller topics | 962, 10,004 ms | 98, 482 ms | 76, 1,369 ms |
| Third run: first-time seekers | 597, 1,121 ms | 449, 884 ms | 245 ms, infinite |
| Third run: kB per lookup on these streams | | 32.7, 38.4, 121.0 | 18.2, 13.8, 31.7 |
| Third run: CPU ms per lookup | 205 | 65 | 88 |
| Third run: attackers in samples | 31.3% | 20.05% | 20.1% |
| Third run: busiest peer, Mbit/s | 3.6 | 1.1 | 0.6 |

No run had a violation, but e3c9073 collapsed under starvation that d8e7626 survived. Most failed lookups were stale or incomplete;
we did not find the cause. In its third run the hot p99 was infinite in the first 10 s, and 85 to 169 ms in each later 10 s,
against 445 to 486 ms for d8e7626.

One later run of 8e269fb, alone on a quiet host (2 core-seconds of wait), was 100% complete without a violation. The p99 was 113 ms on the
hot topic, 152 ms on smaller topics and 919 ms for first-time seekers, whose target is 430. Lookups took 18.3, 13.7 and 28.6 kB,
and the peers 3.9 cores.

## 320c6d8 against Kademlia, d8e7626 and the baseline

Three rounds, each in this order: Kademlia and d8e7626 on `regions.json`, both on `compare-saturation.json`, then 320c6d8 on both.
Kademlia ran alone, through the `bench/compare` of d8e7626. Our latency scenarios ran side by side with `taskset`: `regions.json` on 12 cores,
`compare-wan.json` and then `read-path.json` on 10, and for 320c6d8 `clock-skew.json` on the other 10. Saturation runs had the machine to
themselves, with `--set saturate=false` and `rate_scale` 3, or 1.4 for Kademlia. No run had a violation.

| | Kademlia | d8e7626 | 320c6d8 |
|---|---|---|---|
| Regions, p99 in ms: hot | 296, 296, 294 | 482, 445, 482 | 113, 113, 113 |
| smaller topics | 10,001 | 477, 477, 491 | 158, 166, 156 |
| first-time | 892, 794, 849 | 849, 841, 841 | 340, 293, 364 |
| first-time, p50 | 554 to 556 | 427 to 463 | 136 to 139 |
| peer cores | | 3.3, 2.9, 2.9 | 3.4, 4.0, 4.1 |
| `compare-wan`, hot: p99 | | 260, 276, 257 | 238, 222, 252 |
| kB per lookup | | 25 to 27 | 34, 44, 34 |
| `clock-skew`, first-time p99 | | | 411, 407, 415 |
| `read-path`: p99 | | 250, 252, 252 | 185, 191, 189 |
| kB per lookup | | 27 to 28 | 37 to 38 |
| CPU ms per lookup | | 41, 36, 37 | 42, 43, 55 |
| Saturation: CPU ms per lookup | 20.0, 19.5, 20.2 | 6.89, 6.65, 6.11 | 6.66, 6.42, 9.33 |
| complete | 100% | 99.97, 100, 100% | 100, 99.998, **96.4%** |
| hot p99, ms | 4,782, 2,745, 3,234 | 866, 395, 18 | 543, 44, infinite |
| peer cores | | 6.6, 6.3, 5.9 | 6.3, 6.5, 8.6 |
| seeker cores | | 13.9, 13.4, 12.2 | 13.3, 12.4, 17.9 |

The ratio of the CPU medians is **3.0**, as for d8e7626, against a target of 4. In our third saturation run every role took 35 to 50% more CPU time,
and most refusals were `unavailable`. We do not know whether a slow host or our own retries started that.

Against the baseline 13ee1cb, 24deb5c ran `read-path.json` alternately on the whole machine:

| | 13ee1cb | 24deb5c |
|---|---|---|
| Complete | 53.5, 100, 100% | 100% |
| p50, ms | 7,069, 427, 436 | 168 |
| p99, ms | infinite, 710, 731 | 175, 175, 173 |
| kB per lookup | 454, 98, 100 | 38 to 39 |
| CPU ms per lookup | 347, 111, 112 | 51, 48, 46 |

`compare-wan.json` missed its 200 ms on 10 cores beside other runs, so we also ran it with the machine to itself, 587416b alternating with d8e7626.
Build and cores both differ from the runs above. All lookups were complete, without a violation.

| | d8e7626 | 587416b |
|---|---|---|
| Hot p99, ms | 257, 265, 191 | 182, 180, 182 |
| Smaller topics | 279, 284, 276 | 260, 260, 281 |
| First-time seekers | 576, 553, 491 | 391, 391, 395 |
| kB per hot lookup | 24 to 26 | 34 to 38 |
| Peer cores | 2.3, 2.8, 2.3 | 3.3, 3.6, 3.3 |
