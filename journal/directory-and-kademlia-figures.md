# A million peers, Kademlia and each interface with version 4

All runs had an otherwise idle virtual machine of 32 cores (AMD EPYC, without AVX-512) and 128 GiB, and a network namespace of their own.
Steal time is that of the whole machine during a run. Every scenario run of cohortnet was checked, and had no violation.

## A million peers over sockets: missed

The target is 1,000,000 peers, 300,000 of them providers, on authorities of 4 cores and 4 GiB, with no late header, and a reconnection of all within 5 minutes.
Every peer offered a seat. Each column is one run of `go run ./bench/directory`.

| | Four authorities, 7a90d345 | One authority, 14793bd7 |
|---|---|---|
| Flags | `-duration 3m -reconnect 4m` | `-authority-count 1 -join 7m45s -duration 90s -reconnect 4m45s` |
| Cores | 24 for all, the peers at nice 10; **saturated** | 4 for the authority; 16 for the peers, of which 5 to 12 were busy |
| On the other cores | idle peers | `regions` |
| Steal time | 0.2% | 0.1% |
| Each authority's cores: join, churn, reconnection; busiest second of the churn | 2.15, 2.2, 2.0; 3.0 | 2.3, 2.6, 2.4; 3.2 |
| Its peak memory | 1.6 GB | 1.8 GB |
| Late headers | 1 of 48 | 0 of 50 |
| Joins that succeeded; their p50 and p99 | 61%; 90 and 568 s | 98.5%; 24 and 418 s |
| Check-ins per second and authority during the churn: answered, failed | 6,000, 11,800 | 7,200, 25,300 |
| Tickets during the churn: granted, failed | 6,631, 800 | 2,882, 895 |
| Reconnections that succeeded | 57% | 49% |
| Keys in the ledger at the end | 340,000 | 407,000 |

We first blamed the peers' processes alone. A peer's operation costs them about 1.2 ms with one authority, and four saturated the machine.
The second run has spare cores on both sides, and **also fails**. It is harsher in one respect: a single authority verifies every proof of possession.

- The logged failures of check-ins are `overloaded`, although the authority left over a third of its cores idle. Its profile has the check-in handler at 26%, system calls at 23%, proofs of possession at 15% and announcements at 7%.
- Retries sustain the overload: 32,000 calls per second continued after the joins, where the design expects about 4,000.
- A peer of the benchmark holds a socket until its operation ends. With that backlog, all 21 processes reached their limit of 20,000 open files. The counts of failures include those, so they overstate what an authority refused.

### Causes and changes

These two experiments used temporary counters on a shared Xeon, with the authority on 4 cores. Each figure is one run.

**215,000 peers at the same rates.** Other processes took up to three of the authority's cores, so only the counts are of use. A join takes 3.9 calls, so 2,150 joins per second are 8,300 calls before any regular check-in.
Once requests waited for 700 ms, clients retransmitted them: 14,600 datagrams for 8,200 answers. Over two thirds of the refusals were requests that had waited for a handler for over 1 s, and the others exceeded the limits on memory and backlog.
None came from a host's CPU allowance or the egress check, and no claim queue was full.

**Replayed check-ins from 4,000 sockets** at 32,000 per second, two thirds of them signed, without seat offers, on otherwise idle cores. The authority used only 1.3 cores, because **each reply's `sendmsg` ran under the mutexes of the server and the scheduler**, at which the reader and all handlers blocked.

| Variant | Answers per second |
|---|---|
| Before | 14,900 |
| A quarter of the backlog | 14,000 |
| The server's mutex released during the write | 12,900 |
| 32 handlers instead of 4 | 19,200 |
| Both of the last two | 20,000 |
| A goroutine that writes the replies | 25,800 |
| **That writer and 16 handlers** (built, for authorities on real sockets) | **31,800**, at 2.6 cores. Higher rates were not tried |

**The backoff** honored `retryAfter`, but stopped at 20 s, which was sized for peers that all check in each minute. The 420,000 open sockets of the benchmark then make 28,000 calls per second.
After `overloaded`, a peer outside the roster sample now backs off to 60 s. Timeouts, roster hosts and selected hosts keep 20 s. Its gain was not measured separately.
The benchmark runs the real client, so it has the same backoff.

### With both changes: still missed

One run with one authority and the flags above. The peers had 28 cores, and used 6 to 14. **Steal time was 20%**, against 0.1% before, so the columns are not a controlled comparison.

| | 14793bd7 | With both changes |
|---|---|---|
| Reconnections that succeeded | 49% | **97.1%**; p50 8 s, p99 123 s |
| Joins that succeeded; their p50 and p99 | 98.5%; 24 and 418 s | 99.3%; 30 and 407 s |
| Check-ins per second during the churn: answered, failed | 7,200, 25,300 | 7,500, 21,800 |
| Tickets during the churn: granted, failed | 2,882, 895 | 3,063, 635 |
| The authority's cores: join, churn, reconnection | 2.3, 2.6, 2.4 | 2.6, 2.8, 3.3 |
| Its peak memory; keys at the end | 1.8 GB; 407,000 | 2.2 GB; 457,000 |
| Late headers | 0 of 50 | **1 of 52**, by 115 ms |

The backlog of the joins still lasted through the churn, and the gain of the replayed check-ins did not appear there. Why is not known. Real check-ins also cause probes, whose endpoint still writes under its mutexes, and wait while a block executes.
New peers also keep the 20 s once a sample selects them, and the first sample selects all. 16% of the check-ins of newly selected hosts failed.
The peers' processes again reached their limit of open files, which the failed joins and tickets include. A slower join, which would show the steady state without a backlog, was not run.

## `compare-saturation`: CPU time missed

`--set saturate=false --set rate_scale=3`, and 1.4 for Kademlia. The three systems alternated on all cores. Steal time was 0.1 to 1.5%.

| | cdaa3aa at 3,005/s | 7a90d345 at 3,005/s | Kademlia at 1,403/s |
|---|---|---|---|
| CPU per lookup, ms | 6.20, 5.80, 6.04 | 6.53, 6.26, 6.38 | 18.6, 17.7, 18.9 |
| Cores of peers | 6.0, 5.2, 5.6 | 5.8, 5.6, 5.8 | |
| Cores of seekers | 12.2, 11.8, 12.2 | 13.6, 13.0, 13.2 | |
| Incomplete, of 90,114 lookups with the warm-up | 1, 0, 0 | 0, 0, 0 | none in the measured interval |
| Hot topic's p99, ms | 36, 32, 37 | 54, 33, 42 | 3,462, 36, 4,635 |
| Smaller topics' p99, ms | 39, 33, 45 | 67, 35, 44 | 1,092, 119, 1,557 |
| Egress, Mbit/s | 3.2, 3.3, 2.9 | 2.6, 2.3, 2.4 | 55, 43, 55 |
| Attackers in samples | 20.0% | 20.0% | 26.1 to 26.2% |

A lookup takes **6% more** CPU time than in cdaa3aa, and the seekers account for it. The target was 4.2 ms. cohortnet makes 2.8, 2.8 and 3.0 times Kademlia's lookups per CPU-second, against a target of 5.
This CPU cannot run the vector kernel for signatures.

## `regions`: met

The two builds alternated on 12 cores, beside the run with one authority. Kademlia then ran once on all 32. Steal time was at most 0.1%, and all lookups were complete.

| p99, ms | cdaa3aa | 14793bd7 | Kademlia |
|---|---|---|---|
| Hot topic | 124, 114 | 109, 110, 114 | 294 |
| Smaller topics | 168, 158 | 106, 142, 117 | 10,001 |
| First-time seekers | 279, 354 | 226, 260, 226 | 791 |
| CPU per lookup, ms | 49, 43 | 43, 45, 46 | 127 |
| Attackers in samples | 20.0 to 20.1% | 20.0 to 20.1% | 30.8% |

## `cold-start`

One run of 14793bd7 on all cores, with about 1% of steal time: all lookups were complete. The p99 was 201 ms for first lookups, and 96 ms for returning seekers. The busiest peer sent 1.6 Mbit/s.
The authorities' egress was not measured again; [introductions](introductions.md) has it.

## Idle peers: missed

`idle-peers.json` with one cohort of 4 seats: all CPU time of the peers' processes over 300 s. Each run had 2 cores, beside the run with four authorities. Without a sample, `join` was 40 s and `settle` 30 s, and the builds alternated.

| | Cores per 1,000 peers (target: 0.05) |
|---|---|
| cdaa3aa | 0.095, 0.092, 0.095 |
| 7a90d345 without a roster sample | 0.069, 0.072, 0.068 |
| 7a90d345, one in fifteen selected | 0.074 |

The sample gains nothing here, unlike in [the profiles](sampled-roster.md), which excluded the work of seats and servers.

## Each operation through each interface: incomplete

`go -C integration test -run NONE -bench Operations -benchtime 100ms` on all cores. Our timeout of 200 s was too short for the import of 30,000 providers, so only the topic of 10 can be compared.
The output of a second run of 14793bd7, and of `BenchmarkSampleOptions`, was lost. `-provider-count 250000` was not run.

Milliseconds: two runs of cdaa3aa with 0.1% of steal time / one of 14793bd7 with 6%.

| Operation | Go | HTTP | CLI `--api` | CLI `--genesis` |
|---|---|---|---|---|
| sample | 0.63, 0.56 / 0.35 | 0.95, 0.96 / 0.87 | 32, 36 / 27 | 38, 34 / 35 |
| sample from a local replica | 0.009, 0.008 / 0.008 | | | |
| describe the topic | 0.003, 0.004 / 0.004 | 0.13, 0.14 / **0.17** | 28, 35 / 28 | 39, 37 / 33 |
| find one provider | 0.24, 0.29 / 0.25 | 0.58, 0.58 / 0.62 | 30, 33 / 28 | 38, 42 / 37 |
| list all | 0.70, 0.69 / 0.28 | 0.68, 0.75 / 0.55 | 30, 38 / 29 | 36, 34 / 38 |
| watch, until synchronized | 1.0, 1.1 / 1.1 | 2.0, 1.9 / **4.0** | 32, 36 / 29 | 32, 35 / 39 |
| download a snapshot | 0.73, 0.80 / 0.75 | 1.6, 1.5 / 1.7 | 35, 35 / 31 | 41, 38 / 38 |
| draw from a snapshot file | | | | 36, 34 / 34 |
| verify a draw | | | | 34, 38 / 32 |
| advertise | 2,011, 484 / 1,965 | 655, 652 / 680 | 688, 710 / 689 | 1,933, 1,953 / 1,858 |
| withdraw | 1,489, 1,489 / 1,473 | 1,466, 1,489 / 1,485 | 1,480, 1,498 / 1,488 | 2,972, 2,979 / 2,988 |

The two bold figures are over 10% above both earlier runs. The worst gap is a watch through HTTP, at twice its former time. One run cannot separate that from noise, and it was not investigated.
cdaa3aa also reached its first operations on the large topic within the timeout, and 14793bd7 did not, in the run with more steal time.
