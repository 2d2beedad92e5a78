# Load control: one admission stage and one egress scheduler

## Problem

Peers sent at up to 200 Mbit/s whatever their link, and only read responses counted against the budget. A seeker behind
512 kbit/s completed no sample. Each service had its own limiter. A server sends most clients one response and gets no
acknowledgment, so there is no flow on which to run a congestion window.

## Gain of each heuristic

Each row disables one mechanism in the tests of `internal/network/transport`: virtual time, an 80 ms round trip, one run.
Goodput is a share of the link or the core. Links carry 2 Mbit/s and four times their capacity.

| Disabled | Case | With | Without |
|---|---|---|---|
| Pacing by probed delay | 250 ms queue | goodput 0.93, median vote 102 ms | 0.46, 324 ms |
| | 1 s queue | 0.93, 100 ms | 0.16, 1,040 ms |
| Pacing of reads by loss | 25 ms queue | 0.67 | 0.09 |
| Pause after a decrease | 250 ms queue | vote p90 162 ms | 245 ms |
| Priority for a response's later bursts | 250 ms and 25 ms queues | 0.93 and 0.67 | 0.86 and 0.52 |
| Receive window | 256 kbit/s downlink, 100 ms queue | 0.96 times the bytes of a fast link, 2.3 s | 3.08 times, 1.6 s |
| Shares of the egress | one host floods from 1,024 ports | 0 of 91 other calls fail | 83 |
| | 32 hosts flood with small requests of the round class | no write fails | 113 fail |
| Bound on running handlers | 10 times the CPU's capacity | vote p90 106 ms | 903 ms |
| Backoff that outlasts a call | 10 calls to a silent server | at most 23 datagrams | 50 |
| Shorter waits during an overload | 10 times the CPU's capacity | goodput 0.89, vote p90 106 ms | 0.95, 105 ms |

The last row showed no gain until there was a [lookup filter](cpu-quota.md), which also replaced silent shedding. Before it, with `overload-first-time.json` on one core, shortened, on a quiet machine, the first 5 s of the burst
completed 699, 719 and 740 lookups/s with silence, and 335 and 364 with refusals. The host disturbed a third run.

The seekers' circuit breaker, since [deleted](amplification.md), cut the bytes of a failing lookup from 2.4 to 0.4 kB at the end of an overload (one run, busy
machine). It did not restore goodput. We did not measure the discount of CPU stalls or the floor for unused rates by themselves.

## Renewing the base round trip

Goodput on 1 Mbit/s uplinks sometimes fell in the last step of `test/overload`, and one member's certificates
became late from second 31 on. The prober renews its base round trips after 30 s. A new base included up to 130 ms of
the endpoint's own backlog, so a full queue of 250 ms could stay below the congestion threshold. The scheduler now lets
that backlog drain at a renewal. Complete lookups per second at 250 offered, in virtual time:

| | Runs | Worst | Median |
|---|---|---|---|
| Before | 48 | 19.5 | 28.4 |
| With the pause | 64 | 26.8 | 29.4 |

One of those 64 runs still had a failure after the overload: a search of the circuit breaker asked one server, which
was momentarily busy. Such a search now asks a second server if the first fails.

## Recovery of the rates

A server sends 10 updates of 27 kB per second through 20 s of a disturbance, in virtual time. Failures count the 61 calls from 5 to 10 s after it.

| Disturbance | Change | Failures before | After |
|---|---|---|---|
| A queue of 400 ms from other hosts | A queue that outlasts the decreases is foreign, and its end restores the rate | 35, at 0.35 Mbit/s | 2 |
| 40% loss | The rate grows ever faster without loss, from a floor of 500 kbit/s | 50 | 0 |
| Partition | none | 0 | 0 |

The first version restored the previous pacing rate, so links of 1 Mbit/s returned to the initial 20 Mbit/s between two bursts and delayed a
round. It now restores only a rate that a probe had confirmed. While a foreign queue lasts, rounds are still paced with everything else.

## Goodput on real processes

![Goodput against offered load](load-control.svg)

The plot shows ca5cffc, and for two runs on links 7c20f59. Those three completed 75 to 79, 78 to 86, 78 to 88 and 83 to 98 lookups/s on a saturated machine.
In one, rounds were late and 9,233 lookups stale; a run of 635a366 had 2,466. We did not find the cause. With the lookups' reserved
share of the egress disabled on slow links, two runs completed 103, 112, 113, 118 and 62, 84, 108, 119. That variant's effect on waves of writes is unmeasured.

Earlier, `goodput-links.json` completed 94, 92, 102 and 113 lookups/s at 1, 2, 4 and 10 times its nominal capacity, and saved every renewal
(one run, shared machine). The estimate of 130 counts only records. The uplinks were over 90% busy, also with snapshots,
refusals, writes and hedged copies. 60% of the lookups in the first 5 s after the overload were complete, because earlier ones were still
retrying, and all of them afterwards. [cpu-quota.md](cpu-quota.md) has the CPU quota.

The burst scenarios, with 400 peers, four cohorts of 32 seats and an eighth of the load, on eight cores of a shared machine, one run each:

| Scenario | Complete | p99 of the worst 5 s | p99 of the last 5 s |
|---|---|---|---|
| `burst-splitting` | 100% | 892 ms | 213 ms |
| `burst-unsplit` | 100% | 364 ms | 265 ms |
| `replica-kill`, hot topic | 100% | 340 ms | 281 ms |

On four cores, `burst-splitting` was 21% complete and had not recovered at its end: handovers and first records used up the CPU.

## Limiter and backoff types

| Type | Bounds |
|---|---|
| `limit.Keyed` | a rate per key |
| `limit.Semaphore` | a resource held per key |
| The request engine's retry budget | retries; successes refill it |
| `rate.Limiter` and `semaphore.Weighted`, from libraries | a rate or a resource without keys |

`request.Backoff` is the only backoff type. The transport's retransmission timeout (RFC 6298) and the hedge delay also grow, without jitter, from measured round trips.

## Wrong guesses

- **A delayed probe means a queue.** Starved processes delay emulated datagrams too. The rate fell to its floor, and the allowances
  that shrink with it hid the demand that would have raised it. Samples are now discounted by the stalls that both ends report.
- **References can be adopted one by one.** The second one's base round trip included the first response's queue, so it never
  saw congestion. All three are now probed together, ahead of the burst.
- **Both controllers may decrease.** Reacting twice to one overflow gave a goodput of 0.84 instead of 0.91.
- **A fifth of the egress per host is a share.** Eleven lying members took all of it in the round class, writes were refused, and complete
  snapshots lacked honest providers. The share is now 1.25% under contention, and large responses rank below writes.
- **The least wait detects overload,** as in CoDel. Under a quota some requests never wait, so the monitor uses the mean.
- **Silence is cheap.** An unanswered call was sent eight times, and each retry started anew. 20,000 peers that joined at once
  flooded the authorities.
- **A window is enough for 256 kbit/s.** The request engine hedged during the recovery of the first burst, at 2.5 times the bytes.
  The header's fragments now reveal the link before the records are requested, and a lost tail costs no extra round trip. The test
  has four cohorts; a header of one datagram gives no such warning, and took 1.54 times the bytes before the second change.

## CPU per message

Load control costs CPU time. On a busy machine, two runs each, one core for both ends:

| Benchmark | Before | After |
|---|---|---|
| Call with a response of 100 bytes, including pacing delay | 24 and 32 µs, 14 allocations | 34 and 47 µs, 15 |
| Call to each of 160 peers | 4.1 and 5.7 ms, 2,437 allocations | 5.0 and 5.4 ms, 1,327 |
| Memory of an idle endpoint | 8.0 kB | 9.8 kB |

In a profile at 300 lookups/s, system calls took 8% of all CPU time, the runtime's scheduler 6% and CBOR 5%, so we did not
batch system calls further. Under a burst of writes, polls for held requests and their replies took an eighth; a busy server is
now polled once per second instead of every 400 ms. A one-way message of one datagram keeps no state.

## Wasted work under overload

In a predecessor of commit cff6254, we counted the members' datagrams by class and their responses by method, with one peer process on a shared machine.

In `goodput-links.json`, the uplinks are full. Members computed 120 to 145 responses with records per second for 78 to 117 complete lookups.
A tenth of the bytes overtook the queue through the lookups' reserve, hedges included, because only such responses count against it.

| Complete lookups/s in each 5 s from 260 offered, without the last window | Worst and best, three runs side by side |
|---|---|
| Unchanged | 88 and 131, 84 and 114, 93 and 130 |
| All responses count (`journal/lookup-reserve.patch` in that commit) | 94 and 130, 97 and 133, 95 and 128 |

That gain is small, and a test of the transport in virtual time showed no change in latency, so the patch was not adopted.
Shorter egress queues, of 30 and 80 ms, gained about 8% by themselves and nothing without the reserve, in runs that a lack of memory later disturbed.

**The worst window is 67 to 74% of the best.** A lookup counts in the window of its scheduled time, and a complete one takes 1.2 s in the median, mostly in retries.
Those before a step lose to the larger load after it, so the windows alternate. By their end times, the unchanged runs have 96 to 118, 86 to 103 and 99 to 116, or 81 to 85%.

In three of those six runs, some lookups were refused as stale. In one traced run, a member was behind from the start of the load, and its snapshot aged to 46 s,
although its fetches were being answered. Less than half of those bytes were sent. A large response counts against its host's share of the egress, which is 1.5 kB/s there, but we did not isolate that cause.

In `goodput-cpu.json`, nearly every response completes a lookup. The worst windows, 308 of 600 and 259 of 593, are those in which all providers renew within the same quota.
With 10-minute leases, the windows have 462 to 670, or 514 to 616 by end times.
