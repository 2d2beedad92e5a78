# The path of a datagram, and the timers of a peer

## Problem

`five-regions.json` cost 18 to 19 ms of CPU time per lookup, against a calculated floor of about 4. The target was half of that, and 0.05 cores
for 1,000 idle peers. **The changes below gain about 5%, and at most 12%.** They remove 22% of the thread sleeps, but signatures are 44% of the cost.

## Counts at 0ebe22f

One run of an instrumented build at a quarter of the size: 750 peers, one cohort of 160 with 725 records, 101 lookups/s, liars and churn, 4 cores of a shared Xeon.
The only cohort also certifies the manifest, so manifests weigh four times as much as at full size. Thread sleeps are from a shorter run without instrumentation.

| Per lookup, background included | Seeker | Floor | Peers | Floor |
|---|---|---|---|---|
| Thread sleeps | 36 | 3 | 76 | 8, one per received datagram |
| Goroutine starts, the emulator's included | 11 | 0 | 45 | 0 |
| `sendmsg` | 7.3 | 2 | 27 | 8: two responses, and three messages per seat and round |
| `recvmsg` with data / without | 7.6 / 6.7 | 2 / 0 | 26 / 23 | 8 / 0 |
| Allocations, and their kB | 740, 171 | 25 kB, the result | 1,730, 370 | 25 kB, the responses |
| Pairing checks | 1.0 | 1 | 2.3 | 1.1 |

A seeker's requests were about 1.9 pins, 2.6 version probes, 1.5 fetches, 0.5 other probes, 1 load report and 0.2 introductions.

| Per seat and slot | State round | Floor | Manifest round | Floor |
|---|---|---|---|---|
| Messages | 7.9 | 3 | 5.0 | 3 |
| Ed25519 checks of messages | 7.0 | 3 | 2.9 | 3 |
| Pairing checks | 1.12 | 1 | 0.58 | 0, until somebody asks |
| Syncs of the log | 0.9 | 1 with a batch | 0 | 0 |

A seat also makes 2.1 BLS signatures per slot, for a floor of 2. The excess messages are second relay copies, repeated announcements, refusals and shared writes.

| Other units | Measured | Floor |
|---|---|---|
| A renewal: CPU time of the entry checks in the cohort | 17 ms, of which 12 are record signatures, checked singly | 160 signature checks: 2 ms in batches with the vector kernel |
| A confirmed registration: timers | 1.0 per second, and 0.33 for the peer's clock check | one per renewal |
| A server: timers that expire exchanges | 102 per second in all | 0 |
| An idle peer: thread sleeps; datagrams in both directions | 1.3; 0.3 per second | its check-ins |

## Changes, each alone

The same scenario without liars and churn, 28 s measured, one run each, cumulative. Other programs shared the cores, so **only the sleeps and the shares are comparable**:
identical computations varied by more than these gains. Shares are from `perf record -e cpu-clock -g`, kernel included.

| Build | Thread sleeps per second: peers, seekers | Scheduler and monitor thread: % of the peers | Garbage collection and allocation: % of the peers | CPU ms per lookup |
|---|---|---|---|---|
| 0ebe22f | 7,493, 3,370 | 15.3 | 7.5 | 15.5 |
| Short handlers on the socket's reader | 7,188, 3,402 | 14.7 | 6.4 | 15.1 |
| No periodic expiry timer; blst's final exponentiation; fewer allocations for sends and digests | 6,958, 3,424 | 14.8 | 5.9 | 14.5 |
| **Emulator:** one kernel timer, reused buffers | 6,085, 3,213 | 10.1 | 5.6 | overloaded |
| Confirmed registrations sleep; clock checks every 15 s without a registration | 5,728, 2,725 | 9.2 | 5.5 | 14.2 |

**The emulator is half of the peers' gain in sleeps and most of that in scheduler time, and is no gain of the product.** Its runtime timers woke a second thread for
each datagram, which also hid the gain of the second row: that thread was already spinning. We did not measure the rows in another order.
The fourth run completed only 88% of its lookups, while compilers used its cores. The fifth has the same code for datagrams except for a finer flush, and was complete.
A run of 0ebe22f with a shorter settling time completed 76%.

- **Short handlers.** `IsShort` is opt-in, because a handler that blocks would stop the socket. Waiting for the context, any call of the endpoint, and a contended seat mutex start a
  new reader. After a wait of 5 ms in the socket, requests go through the class queues again. Systems without arrival times never run a handler inline, since the backlog would be invisible.
  A timer for each handler would wake the thread that the change saves, so [only the methods of seats have one](cpu-at-full-size.md).
- **Registrations** with explicit addresses run 16 times per lease. The peer's one loop wakes them within 3 s of a clock step or a suspension, instead of 1 s.
  Those with the default address have 10 s to publish a new one, so the peer wakes them when it changes.
- **Idle peers:** 3,000 took 0.20 cores before and 0.16 after, one run each: 0.067 and 0.053 per 1,000. Their sleeps fell from 3,991 to 3,378 per second. A quarter of the rest is the signatures of check-ins.
- **The final exponentiation** of gnark-crypto took 347 µs against blst's 364 (median of 1,000 interleaved calls), but made 22 allocations instead of 1. That is 2% of a check before garbage collection, so it is gone.

## Full size

`cohortnet-bench run scenarios/five-regions.json --peer-processes 8 --profile`, alternating, on 32 EPYC cores without AVX-512. The candidate is 0ebe22f with only these changes.
Every lookup was complete, without a violation.

| Three runs | 0ebe22f | Candidate |
|---|---|---|
| Seconds for which the cores waited for their host, of 8,500 | 2, 1,032, 731 | 44, 465, 149 |
| CPU ms per lookup | 18.60, 21.02, 21.47 | 18.49, 19.61, 18.03 |
| Cores of the peers | 5.05, 5.70, 5.78 | 4.91, 5.15, 4.72 |
| Cores of the seekers | 2.18, 2.47, 2.54 | 2.25, 2.43, 2.25 |
| p99 of the hot topic, ms | 160, 197, 169 | 158, 164, 158 |
| p99 of small topics | 150, 265, 166 | 156, 150, 155 |
| p99 of first-time seekers | 376, 387, 387 | 364, 391, 387 |

**The medians differ by 12%, but the baseline had more steal time, and the quietest pair differs by 1%.** Relative to unchanged code in the same profiles of the quietest runs
(BLS signing, record signatures), the peers gained 4 to 7% and the seekers 0 to 3%.

| % of the CPU profile, quietest runs | Peers before | after | Seekers before | after |
|---|---|---|---|---|
| Certificate checks | 30.9 | 34.3 | 27.5 | 29.8 |
| of which state certificates, manifest reports and decisions | 16.3, 7.5, 1.8 | 17.4, 8.1, 2.4 | | |
| BLS signing | 3.6 | 3.8 | | |
| Ed25519 checks | 8.4 | 10.1 | 22.1 | 22.9 |
| Scheduler | 10.4 | 6.3 | 8.5 | 5.9 |
| Garbage collection and allocation | 8.0 | 7.5 | 14.6 | 15.3 |
| CBOR | 5.8 | 7.3 | 3.4 | 3.9 |

## What stands in the way

Signatures take 8 of the 18 ms, and all other code would have to shrink to a tenth for the total to halve. Only fewer checks can close that gap:
fewer seats or slots per lookup, fewer replicas that follow without load, and record checks in batches.

| Option, not built | Estimate |
|---|---|
| Precomputed Miller-loop lines | 328 µs instead of 458, but 155 to compute them for each new set of signers |
| A member reuses the hash of its vote | 70 µs per seat and round, 1.5% of the peers. It changes how three curve packages handle the secret key. |
| No signature check for a known certificate or a late vote | under 1% of the peers |
| `recvmmsg` and `sendmmsg` | All receive calls are 0.5% of the time. Fragments already share a call, and a seat's fan-out is 1 of 160 seats' work. |
| Fixed codecs for all hot messages | at most the CBOR row above |

## Wrong guesses

- **Goroutine handoffs dominate.** The whole scheduler was 10 to 15%.
- **Four cohorts of 40 are a model of four cohorts of 160.** With a quarter of the split threshold, six topics split, and their replicas and manifests made pairings 56% of the peers' time.
