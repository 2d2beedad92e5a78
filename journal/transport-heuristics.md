# Each heuristic of the transport, switched off

## Problem

`transport` had grown to 5,311 lines and 154 constants. Its heuristics were added one failure at a time, and some corrected others.

## Method

A build with 42 switches ran the transport's tests once per switch, in virtual time. For the switches of `request` it ran that package's
tests and the overload tests of seekers and servers. If nothing failed, we compared the logged figures, switched off pairs that
could replace each other, or wrote the case that the mechanism's comment names. Constants that only size a kept mechanism were not varied.

Most mechanisms have a gain, so the package shrank by only 3%, after the additions for [inline handlers](request-path.md).

## Deleted

| Mechanism | Without it |
|---|---|
| The kernel's lookup filter, and its correction of the drop count | See below. After a first overload, the correction cost a system call per datagram for ever: 3,700 per second in a healthy run. |
| The bound on a host's backlog of writes, with its excess queue and request flag | No test fails while a host's share shrinks under overload. Without both, six hosts cause 2,694 shed writes. We kept the shorter one. |
| A larger allowance for refusals while the egress is idle | no test fails |
| Refusals as a sign of demand for the pacer | no test fails |
| A floor for the pacer's decreases | the same rates after 6 to 12 disturbances, at 2 and at 10 updates per second |
| A second estimate of the round trip to an unknown server | no test fails |
| `DuplicateRequest`, `PeerState.RetryAt` | they had no caller |

Complete lookups per second in the worst 5 s of the overload in `goodput-cpu.json`, with one peer process, one run on each of three 8-core machines:

| Build | Worst window | Unsaved writes |
|---|---|---|
| f1cdbf1 | 183, 247, 256 | 0 |
| without any lookup filter | 0, 0, 0, and no recovery | 474 to 600 |
| without the kernel's filter and four other mechanisms at once | 246, 89, 0 | 0, 0, 344 |
| without the mechanisms above, but with cheaper signature checks and requests | 244, 364, 231 | 0 |

**The kernel filter's own gain is therefore not isolated here.** An [earlier run](cpu-quota.md) put it at 6 to 8% of the goodput. We gave that
up for a drop count that means one thing, because the incomplete flag relies on it. Three of the four other mechanisms stay.

## Kept

| Mechanism | Without it |
|---|---|
| A share of the egress for all state transfers | 221 of 230 replication updates fail while a cohort downloads. No test had covered this. |
| A bound on refusals | 69 of 120 lookups fail beside a refused flood. Likewise. |
| A host's share of the egress; of the CPU; of binding requests; the allowance of unvalidated sources | each fails its flood test |
| The lookups' reserve of the egress, and its promotion to the round class | lookups fail beside writes |
| Short waits during an overload; late retransmission of raced calls | the goodput test of a loaded core fails |
| Pacing by loss; the pause after a decrease; priority for later bursts | the goodput test of a 2 Mbit/s uplink fails |
| Restoring the rate after a foreign queue | replication recovers too late |
| The window's duration, and its reactions to light and to fast loss | a test of slow downlinks or of lost responses fails |
| Slow growth of the window | 17% more bytes and 25% more time at 256 kbit/s with a short queue |
| The window's delay in the timeout | 12% more bytes in a first sample at 256 kbit/s |
| The estimate of the queueing delay, its rise after a shared delay, and not repeating replaceable calls | a failing lookup exceeds its bound on traffic |
| An early poll when a slow link loses the end of a burst | A whole seeker's first sample at 256 kbit/s takes 1.20 instead of 1.11 times the bytes of a fast link. The transport's own test shows no gain, so we deleted it at first, and the seeker's test then failed once in 12 runs. |
| Doubling a stale rate | an idle peer still reports a slow uplink 15 minutes later; a new test |
| Wider ping spacing on idle links | a server receives 2.0 datagrams per sample instead of at most 1.5; a new test |
| `ExtendBudget` | 3,131 of 10,000 escalations leave in time |
| The busy region | a region with few replicas does not spill over |

These stay although no test isolates a gain.

| Mechanism | Reason |
|---|---|
| The pause when base round trips are renewed; the longer wait while lookups are sparse; shedding hedges first | measured in [load-control.md](load-control.md) and [cpu-quota.md](cpu-quota.md) |
| Discounting CPU stalls | Virtual time has no stalls, and we made no real run. |
| The link's time per byte; refunds and the recovery reward of the retry budget | Only part of the read path's tests ran with these switches. |
