# Seven packages provide in-process test networks

## Problem

The aim was three: real peers over sockets, real peers in virtual time, and one event queue for the protocol.

| Package | Runs | On |
|---|---|---|
| `testnet` | whole nodes and authorities | loopback sockets |
| `linknet` | transport endpoints | `netem.MemoryNetwork`, in virtual time |
| `virtualnet` | whole nodes, with a scripted directory | the same |
| `readnet` | the read path, with scripted cohorts | `linknet` |
| `memnet` | handlers, without a transport | a fixed delay, in virtual time |
| `callnet` | one state machine of a cohort | steps of 50 ms |
| `simulation` | cohorts, providers and the ledger | a seeded event queue |

## Decision

`linknet`, `virtualnet` and `readnet` already share one network, so there are five. The two merges that remain were not made, because neither is mechanical.

| Merge | Obstacle |
|---|---|
| `memnet` into `linknet` | A call would gain the transport's cookies, retransmissions and a sender address. The tests of six packages rely on a call that takes exactly 80 ms. |
| `callnet` into `simulation` | Its tests drive one fence, manifest or migration machine and block single requests. The simulation drives whole hosts. |
