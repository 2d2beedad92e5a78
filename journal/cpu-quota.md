# Collapse under a CPU quota

## Problem

Under `server_cores`, goodput fell to 0 and stayed there. This is not fixed. All figures from real processes are single runs with one
peer process, on a shared 32-core machine that was at times saturated. They count complete lookups per second in windows of 5 s.

## Causes

**Rounds and renewals use most of the quota.** One process holds all members, replicas and providers.

| Scenario | Quota | Use before the overload |
|---|---|---|
| `overload-cpu.json` | 0.4 cores | 0.37 to 0.40 cores at 150 lookups/s |
| `overload-first-time.json` | 1 core | 0.8 cores. Over a whole run, seats took 42% of the profile and record fetches 3%. |
| `goodput-cpu.json` | 0.3 cores | It also collapsed at a constant 10 lookups/s. With 10-minute leases it recovered after 4,000 lookups/s. |

**Silent shedding multiplies datagrams.** A seeker hedges, retransmits and asks for referrals. In a shortened `goodput-cpu.json`, at most
1,200 lookups/s caused 5,000 snapshot requests per second. In the burst of `overload-first-time.json`, with a prototype of the throttle
below, probes were over half of all datagrams.

**Late writes sustain the collapse.** After the load fell, 200 providers sent 2,400 submissions per second.

**The quota's pauses are not shown to be a cause.** With data on tmpfs, the first 45 s of `overload-first-time.json` were 99.7% complete
under the quota and 99.9% pinned to one core. The pinned process used 0.64 cores instead of 0.8 before the burst, so a quota is somewhat
tighter than its number. With data on a busy disk, the same run under the quota fell to 245 of 490 lookups/s.

## Options

The model is `test/overload` in virtual time, with 1 ms per received datagram and 12 ms per read request. Its usual costs, 0.1 and 15 ms,
make shedding almost free and hide the collapse.

| Option | Goodput in the model, of 50, 100 and 250 offered | Rounds | Failures after recovery |
|---|---|---|---|
| Unchanged | 0, 0, 0 | 10 s old | 53 |
| After five unanswered calls, one call per 500 ms | 0, 0, 0 | 10 s old | 71 |
| The same with explicit refusals | 14.2, 7.8, 0.1 | 12 s old | 72 |
| One call per 1.5 s, and later retransmissions | 13.8, 10.6, 4.4 | 4 s old | 52 |
| Throttle: explicit refusals, after four of which a seeker makes one call at a time, at least 1.5 s apart, and no probes | 28.8, 22.1, 23.6 | on time | 0 |

| Real processes, side by side | Unchanged | Throttle |
|---|---|---|
| `goodput-cpu.json` | 0 from 5 s on | 0 from 5 s on |
| The same with 10-minute leases, worst window of the overload, two runs | 0 and 3 | 220 and 84 |
| `overload-cpu.json` at 600 lookups/s | 14 to 117 | 114 to 403 |
| The same after the overload | 0 | 0 |
| `overload-first-time.json` after the burst, prototype of the throttle | 245 to 384 | 95 to 118 |

Giving the peer process one thread, to shorten its pauses, prevented no collapse.

## Decision

The throttle was not adopted. It passes none of the three scenarios, and was worse in each of four comparisons on
`overload-first-time.json`. The likely reason is that rounds alone delay lookups beyond the shedding threshold, and only hedges then get through.

Not tried: providers outside the quota, a shedding threshold that discounts such delays, fewer probes by first-time seekers, and a
backoff for submissions that are refused.
