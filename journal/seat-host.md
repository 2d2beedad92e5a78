# The host of a peer's seats

## Problem

The node had one goroutine, lock and timer per seat, one goroutine per recipient of each proposal, and an fsync under the
seat's lock. The simulation had a second driver, so it did not test the shipped rules for syncing, starting and retiring.

## Decisions

**One state machine per peer.** `protocol/cohort/host` returns messages, calls and disk writes. `node/write/member` adds a
lock, a timer and sockets. A lock per seat would let seats run in parallel, but a peer of a large network has one or two,
and they share the witness. We did not measure that alternative.

**Syncs leave the lock.** With one lock, a slow disk would otherwise stop every seat, and the votes of idle slots that need
no disk. Each seat has one running write and one that accumulates. A write is a single log frame, because the log can
repair only its last frame.

**Requests cannot start unlimited fetches.** Any request can name a generation that the peer lacks. Such fetches could
fill all 64 slots and keep a new seat from getting its descriptor, so they have their own rate limit.

**Only related members fetch with priority.** Batch fetches were anonymous and had the class of rounds. An audit used 20
hosts to spend every member's budget on them. Escalated writes were then refused before any seat saw them, and complete
certificates lost all 20 honest providers. Fetches from other hosts than the cohort's and its successors' now get only spare capacity.
That was not enough: eleven lying members had the same effect. Fetches with priority now share a fifth of the uplink, and
each host keeps a small reserve beyond that.

**Status counts from activation.** The old certificate age ignored seats without any certificate, so a cohort that never
recovered from a restart looked healthy.

## Clean departure

A node that always stayed until a handover would delay every shutdown by up to an epoch. It stays only if the directory
answers that one of its cohorts is depleted.

`scenarios/clean-departure.json`, one run each on a busy shared machine: 12 of 24 nodes leave.

| Departures spread over | Complete lookups | Save p99 |
|---|---|---|
| 60 s | 100% | 4.3 s |
| 25 s | 100% | 4.6 s |
| 5 s | 100% | 4.0 s |

With 24 `cohortnet node` processes, each sent SIGTERM when the previous one had exited, ten exited within a second. The
seventh and the twelfth stayed 16 s. No sample failed, and the slowest write took about 4 s.
