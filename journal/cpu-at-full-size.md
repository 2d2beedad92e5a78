# CPU time at full size, and blocking handlers on the socket's reader

## Problem

With 40,000 peers and 5,000 lookups/s (d75a932f), a lookup cost 16.5 ms, two thirds of it in the peers. The target was half.
**The changes below gain an estimated 1%, which whole runs cannot resolve.** The profile is flat apart from signatures and system calls.

| % of the merged CPU profiles | Peers | Seekers |
|---|---|---|
| Certificate checks | 10.4 | 26.6 |
| `sendmsg`, of which the emulator's pacing makes one per 4 ms of a response | 14.0 | 4.9 |
| Garbage collection; allocation | 7.5; 5.2 | 5.5; 6.6 |
| Scheduler | 8.8 | 10.3 |
| Followers, certificate checks included | 9.3 | |
| Ed25519: records, and seat messages | 1.6 and 1.6 | 7.5 |
| CBOR decoding; encoding | 3.7; 3.8 | 4.4; 1.3 |
| Saving the resolver's cache | 3.0 | |
| Stack growth | 1.4 | 2.4 |

## A blocked short handler stopped the socket

Any input of a seat can start another seat and replay its log, sync the file of promises, or hash a whole state. All of that ran on the socket's reader
([the path of a datagram](datagram-path.md)). With a handler that blocked for 5 s, an unrelated call to the peer failed as unanswered.

| One process, 500 calls 4 ms apart, two runs | Thread sleeps per call | CPU µs per call |
|---|---|---|
| Class queues | 2.9, 2.5 | 68, 55 |
| On the reader | 1.1, 1.1 | 45, 38 |
| On the reader, with a timer | 3.1, 2.5 | 53, 53 |

A timer costs the whole saved wakeup, so only the methods of `ClassRound` have one: after 20 ms another goroutine reads the socket. Their handlers take about 1 ms, so it adds about 1%.
The other short handlers take brief locks, wait only for their context, and do work in proportion to a bounded response. `fetch-shard-delta` was the exception,
and is no longer short: a request with fingerprints hashes the whole shard, 1.1 ms per 4,096 entries. A child's request had always released the reader.

## Version 4 did not make rounds more expensive

In one noisy run the peers used 1.19 cores, against 0.82 at 0ebe22f, mostly for seat messages. We counted calls with coverage counters in the simulation:
160 seats without liars, one split topic, 64 providers, 60 s, one seed. The counts do not reproduce the difference.

| Calls | 0ebe22f | 9c234b85 |
|---|---|---|
| Votes signed for state rounds | 9,101 | 9,266 |
| Seat messages; those whose Ed25519 signature was checked | 30,887; 27,555 | 31,494; 27,995 |
| State certificates verified | 9,053 | 9,214 |
| Manifest messages; their Ed25519 checks | 22,874; 14,732 | 19,158; 14,410 |
| Shard reports received | 23,721 | 34,212 |
| All calls of `certificate.Verify`; of `VerifyAggregate` | 22,704; 0 | 22,469; 4,791 |

Without liars, a seat is at its floor of three Ed25519 checks and one pairing check per vote. The simulation shares verification results, so it does not show how many pairings an aggregate needs.
A real network of 750 peers with counters collapsed on four shared cores, so there are no counts with liars.

## Changes, each alone

| Change | Measured | Share of the profile that it can affect |
|---|---|---|
| A follower prefetches the paths of a page's renewals before it looks them up | `BenchmarkColdShard`, median of 4: 108 µs without, 81 with | 5.7% of the peers |
| A route's lists are allocated once and shuffled in place; background tasks reserve their stacks | `BenchmarkRemoteSample`, servers included, one run: 319 kB before, 308 after, and as many allocations | 2% of the seekers |
| **Removed again:** the referral file is written only when the knowledge of its cohorts changes | `quick.json` for 45 s: 789 writes in 820 saves, against 812 in 812 | 1.3% of the peers |

## Whole runs

Three alternating runs on 32 EPYC cores. `five-regions.json` (30 s of warm-up, 55 s measured, 8 peer processes) ran on 26 cores, and `write-collapse.json` (105 s measured) on the other 6 at the same time.
The candidate has all of version 4. Every lookup was complete, without a violation.

| | 0ebe22f | 1c777503 |
|---|---|---|
| Seconds for which the cores waited for their host, of 5,100 | 2, 41, 5 | 7, 3, 4 |
| `five-regions`: CPU ms per lookup | 18.3, 19.4, 17.8 | 18.9, 17.3, 19.5 |
| Cores of the peers | 4.86, 5.14, 4.73 | 4.94, 4.45, 5.13 |
| Cores of the seekers | 2.27, 2.41, 2.19 | 2.39, 2.23, 2.41 |
| p99 of the hot topic, ms | 152, 155, 163 | 155, 155, 173 |
| p99 of small topics | 155, 156, 163 | 155, 180, 168 |
| p99 of first-time seekers | 343, 391, 403 | 354, 354, 364 |
| `write-collapse`: unsaved records, beside about 10,300 saved ones | 0, 0, 31 | 414, 21, 0 |

The CPU time is unchanged within the noise. Neither build collapsed, so these runs say nothing about the recovery from a collapse.

## Not built

| Option | Reason |
|---|---|
| Save the cache less often | It gains at most 3% of the peers, and a killed peer would return with older headers during an outage. |
| No signature check for a known certificate or a late vote | All envelope checks are 1.6% of the peers, and most are needed. |
| Verify a manifest's certificate only on demand | Members already do. |
| Fixed codecs for the pin's response | Its decoding is 2.2% of the seekers and its encoding 0.8% of the peers. No other message is larger in the profile. |
