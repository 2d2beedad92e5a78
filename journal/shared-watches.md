# One view of a topic for all its watchers

## Problem

Each watcher merged every snapshot into maps of its own, and scanned them four times a second for ended leases. 64 idle streams of 2,000 providers took 13% of a core and 116 MiB.

## Options

| Option | Why not |
|---|---|
| One feed, and a queue of events per watcher | A slow receiver would read aged events, or need an unbounded queue. |
| One view per topic and filter | 64 different filters would cost as before. |
| A shared log of changes, and a cursor per watcher | A blocked watcher keeps the log from its cursor on in memory. |
| A shared table that pushes changes to its feeds | One watcher's endorsement checks would run under the lock of all. |
| **An immutable slice of listings per snapshot** | Chosen. |

Only the last was built. Whichever watcher first sees a snapshot merges it. Each watcher then compares the slice with its previous one by pointer, and filters what changed.
It holds one byte per provider, and the old listings that its receiver has not replaced. A blocked watcher keeps one old slice.
A full scan every 10 s collects the leases that can end before the next, and only those are examined in between. Idle timers are aligned, and an HTTP stream flushes 2 ms of events together.
The gains of these parts were not measured apart.

## Results

| Load | Measured | 1 watcher | 64 watchers |
|---|---|---|---|
| 30,000 providers, a filter each (`TestWatchersShareOneCopyOfTheTopic`) | heap and CPU, with the emulated network in the process | 265.1 MiB, 3.2% | 267.0 MiB, 4.4% |
| 1,000 providers, a real node with HTTP streams | anonymous memory and CPU | | 13 MiB, 0.8% |

No record was renewed in either interval. Each renewal is still one event per watcher, and each HTTP stream encodes its own: about 200 a second per stream at 30,000 default leases.
The one visible change: a receiver that lags by over 16 s can see a provider that left and returned as `removed` and `added`, instead of `updated`.

## Clients that are gone or idle

A heartbeat in flight stops TCP's keepalive probes, and fits the send buffer, so no write deadline ends it. Linux retransmitted it for 16 minutes, while the stream kept one of 64 slots.
`TCP_USER_TIMEOUT` of 60 s now frees the slots after 76 s. Idle connections that had once been authorized could likewise hold all 2,048 for two minutes. They are now evicted, after the unauthorized ones.
