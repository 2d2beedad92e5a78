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

| | `baseline` | 7322eb6 (replicas, datagrams) |
|---|---|---|
| p50, ms | 440, 436, 427 | 169, 168, 168 |
| p99, ms | 1,122, 746, 717 | 252, 255, 252 |
| kB per lookup | 107, 101, 100 | 29, 31, 29 |
| CPU ms per lookup, all processes | 121, 112, 108 | 50, 45, 46 |
| CPU ms per lookup, seekers only | 38, 35, 33 | 6.3, 6.0, 5.8 |
| Memory of the seekers, MiB | 1,965, 1,866, 1,870 | 126, 128, 127 |

At this rate most of the remaining CPU time is rounds, replicas and authorities, which does not grow with
lookups. The baseline was not run at peak load: by the figure above, its seekers alone would need 70 cores.

Four earlier runs on a machine that other work overloaded gave no usable timings, but showed the
difference under pressure: the baseline completed 3 to 11% of its lookups, and replicas with datagrams
94 to 100%. [read-path.md](read-path.md) and [replicas.md](replicas.md) separate the individual changes.
