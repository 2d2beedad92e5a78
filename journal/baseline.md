# The baseline

The tag `baseline` is commit 13ee1cb55e73875c00ac4f4ef2f49a7c032e0844. Its seekers use the direct
sweep over QUIC: one connection to one member of each shard. The code for replicas and datagram reads
was already present there, switched off.

## Measurement

`scenarios/read-path.json`: 400 peers, a 16-shard topic, 60 lookups/s from seekers that ask every 10 s,
80 ms, 0.5% loss, 20% liars, churn. The scenario file is newer than the tag, so run both binaries on the
current file:

    cohortnet-bench run scenarios/read-path.json --output D

An idle 32-core AMD EPYC, three alternating runs each. All lookups were complete, with no violation.

| | `baseline` | 126e82e (replicas, datagrams) |
|---|---|---|
| p50, ms | 436, 432, 432 | 168, 168, 168 |
| p99, ms | 1,191, 746, 724 | 252, 255, 270 |
| kB per lookup | 105, 103, 99 | 28, 28, 29 |
| CPU ms per lookup, all processes | 130, 113, 111 | 40, 39, 38 |
| CPU ms per lookup, seekers only | 42, 35, 35 | 5.5, 5.5, 5.2 |
| Memory of the seekers, MiB | 1,985, 1,931, 1,975 | 131, 130, 131 |

An earlier comparison, at 7322eb6, had the same latencies and 50, 45 and 46 CPU ms.

At this rate most of the remaining CPU time is rounds, replicas and authorities, which does not grow with
lookups. The baseline was not run at peak load: by the figure above, its seekers alone would need 70 cores.

Four earlier runs on a machine that other work overloaded gave no usable timings, but showed the
difference under pressure: the baseline completed 3 to 11% of its lookups, and replicas with datagrams
94 to 100%. [read-path.md](read-path.md) and [replicas.md](replicas.md) separate the individual changes.
