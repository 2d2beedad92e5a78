# Collapse under a CPU quota

## Problem

Under `server_cores`, goodput fell to 0 and stayed there. All figures from real processes are single runs with one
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

## First attempt: seekers throttle themselves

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

The throttle was not adopted. It passes none of the three scenarios, and was worse in each of four comparisons on
`overload-first-time.json`. It also relies on a seeker's history. Its code is `journal/cpu-throttle.patch` in commit 198ca21.

## Decision: servers drop lookups in the kernel

A [failing lookup now costs little](amplification.md), and a controller sets the share of new lookups that a classic BPF filter
passes to the socket. We did not build a second socket with `SO_REUSEPORT`: where peers share a CPU, its reader would need the same controller.
Rounds and writes became cheaper in the same period, so the first table shows the sum of all changes. The speed of the machine varied by about half between runs.

| Scenario | Offered lookups/s | At 16f6126 or shortly before | At bf01fe2 | Afterwards |
|---|---|---|---|---|
| `goodput-cpu.json` | 400, 800, 1,600, 4,000 | 40, 0, 0, 0; no renewal saved | 401, 257, 454, 336; all saved, p99 4.5 s | normal from 5 s |
| `overload-cpu.json`, 0.4 cores | 150, 300, 600, 1,200 | 14 to 117 at 600, then 0 | 150, 302, 403, 237; all saved | 57% complete in the first 5 s, and up to 23% fail until 40 s |
| `overload-first-time.json`, 1 core, before the last tuning | 500, then 1,000 | 27% complete in the first 45 s | 493, 542 | normal from 5 s |

**The first two miss the target of 80% of the peak.** Their worst windows, 123 and 188 lookups/s, coincide with the renewals of all
200 providers, which share the quota and nearly fill it alone. With 10-minute leases, an earlier tuning completed 406, 568, 523 and 609.
The figures for 4,000 omit the step's last 5 s, whose lookups finish after the load has fallen.

| Part | Case | With | Without |
|---|---|---|---|
| The filter, after the bound on lookups | `goodput-cpu.json`, renewals saved | 503 of 503 and 469 of 469, but 258 of 534 in a third run, before writes were cheaper | 42 of 435 |
| Dropping in the kernel instead of after the read | 10-minute leases, 800 to 4,000 offered | 568, 523, 609 | 524, 481, 574 |
| Short waits during an overload | virtual core, share of its capacity | 0.93 to 1.02 | 0.59 to 0.71, oscillating |
| A longer target wait while few lookups pass, with a target of 35 instead of 25 ms and explicit refusals; side by side | `overload-cpu.json`, complete in the 40 s after the overload | 85% | 65% |
| | `goodput-cpu.json` | 401, 257, 454, 336 | 399, 318, 478, 444 |

The last two rows are a trade-off. We chose the faster recovery, which also tells a seeker why it was refused.

## Decision: hedges are shed first

A pause of the quota outlasts a seeker's hedge delay, so servers sent the records of one lookup up to 1.5 times. The
filter never saw those calls. A hedge for records now has the class of a new lookup.

| Case | With | Without |
|---|---|---|
| Modelled core in virtual time, 50, 100 and 250 offered | 29.8, 31.0, 31.8 | 27.7, 27.2, 26.6, at an earlier commit |
| Uplinks in virtual time | 34.9, 36.9, 36.1 | 31.2, 33.1, 32.1, likewise |
| `goodput-cpu.json` from 800 offered, scaled quota, the controller below, one run each | 492, 559, 526 | 308, 464, 514 |

**The machine's speed decides these scenarios.** A signature check took 60 µs at best and 105 to 128 µs in the median during the following runs,
so a quota bought about half of its nominal work. No run had a quiet machine. The larger quotas compensate roughly.

| Scenario, code of ca5cffc | Quota | Complete lookups/s at each step | From 5 s after the load | Unsaved |
|---|---|---|---|---|
| `goodput-cpu.json` | 0.3 | 291, 162, 189, 245; 283, 171, 98, 264; 316, 212, 437, 266 | 40, 92, 100% | 0 |
| | 0.5 | 396, 571, 543, 572; 396, 422, 542, 556; 396, 557, 556, 577 | 100% | 0 |
| `overload-cpu.json` | 0.4 | 144, 175, 189, 46 | at most 16% | 54 |
| | 0.7 | 151, 300, 581, 496; 151, 299, 590, 333; 151, 300, 594, 557 | worst window 96.4, 100, 100% | 0 |

**The target is missed at the nominal quotas, and in one run of three at the larger ones.** What limits it:

- **Renewals.** During their wave, members and providers take 51% of the profile of `goodput-cpu.json`, before their share of the transport and the collector. In the last
  step of `overload-cpu.json`, which is also its wave, lookups get about a fifth. Lookups have only the remainder, so a small change of speed halves them.
- **Late rounds cost more.** From waits of about 200 ms, members fetch certificates 60 to 150 times per second instead of 4, and providers submit up to 800 times
  instead of 90. That state persists with the filters closed, and 635a366 enters it too.
- **The budget.** The 16 members of `goodput-cpu.json` can send about 560 samples per second, which is the peak at 0.5 cores.

## Rejected controllers

These are single runs, with the quota scaled continuously to the measured time of a signature check. That removed only part of the noise.

| Option | Result |
|---|---|
| A proportional-integral controller on the logarithm of the wait, aiming at 30 ms, with deadlines of 100 and 300 ms (2cff99a) | It used 0.85 instead of 0.76 of a virtual core between bursts of rounds. With a generous quota and shed hedges, three runs of `goodput-cpu.json` stayed at 521 to 582 from 800 offered, against 466 to 522 for 635a366. At the nominal quota, two of three left 34 and 110 writes unsaved, so we reverted it. |
| The same, aiming at 60 ms | Rounds were late: `overload-cpu.json` ended at 334 instead of 626. |
| A longer aim for servers with few lookups | Likewise, side by side: 170 instead of 289, and failures for 25 s after the load. |
| First calls pass the filter eight times as often as retries | 400 instead of 472 at 800 offered. |
| A seeker remembers for 20 s that two servers were late, and hedges later | Side by side, 322 instead of 371. |
| The kernel's filter changes only at powers of two | Attaching filters still took 1% of the profile. |

## Wrong guesses

- **The filter wastes the quota, so a longer wait would fill it.** It fills it with the repairs of late rounds.
- **A few lookups per second are never the cause.** Where 50 servers share a core, they are. Passing eight per second and server
  regardless of the wait held `goodput-cpu.json` at 43 to 105 lookups/s, and four renewals were not saved.
- **The kernel's drop count means a full buffer.** It includes filtered datagrams, which would have made members report shed writes.
  A socket with a filter now also reads how full its buffer is.
