# H9: idle connections kept a restarted authority disconnected

**Found by** a model tester. A client without a key held 600 connections to each consensus port.

**Cause.** CometBFT's limit of 128 inbound peers also counts sockets before their handshake, for 3 s each.

**Fix.** The limit is 8,192. Each authority's host may open 256 connections per second after a burst of 1,024, and all other hosts share one such
limit. Further connections are closed before the handshake.

**Remaining.** A flood from an authority's own IP address can exhaust that host's limit.

**Test.** `TestIdleConnectionsDoNotBlockTheConsensusPort`. In the reproduction, blocks continue after 6 of 6 restarts.

**Regression of that fix**, found by a model tester: 1,500 idle connections crashed an authority that may open only 1,024 files, because CometBFT
panics when `accept` fails. The limit is now at most half of the process's limit on open files, and the hosts' rates shrink with it. The metrics
port, which had no limit, takes a quarter as many, and evicts idle ones as the API does. `TestIdleConnectionsDoNotExhaustTheOpenFiles` panics without the fix, and the tester's script passes.

**Cost.** With 1,024 files, a host may open 16 connections per second after a burst of 64. Idle clients of the metrics port delay others by 1 s per 128 connections, by calculation.
