# Admission

All figures are from a 32-core AMD EPYC machine that other jobs kept at a load average of 80 to 235.

## Problem

Uniform sampling is worthless if keys are free. Yet one peer must join within seconds, and 20,000
within 3 minutes.

## Decision

Address and subnet caps bound an attacker's keys. The puzzle only keeps requests from being cheaper
than their verification: 22 bits took 0.6 s on average over 40 keys, and a GPU would not notice it.
An attacker with many subnets therefore still obtains many keys. `require_invitation` is the answer
for networks with accounts; it is off by default because anyone should be able to join.

`allow_private_addresses` is off by default so that no peer can make others dial a private range.
Such a peer is still admitted as a provider.

The first invitation format had one signature. A single lying authority could then have admitted any
number of keys, which defeated the f+1 votes everywhere else. Invitations now need f+1 signatures.

## Join cost

`go test ./internal/authority -run '^$' -bench Join -benchtime 1x` starts all peers at once, each with
its own socket, against four authorities in the same process. A peer has joined when it is on the
roster and holds two tickets, requested one after the other.

The first version took 1.1 to 1.6 s for one peer (three runs), and 111 s for 19,000 peers with 38,000
tickets (one run; the descriptor limit was 20,000). Proofs of possession were 28% of its CPU time, and
sending and handling check-ins were 46%.

Three changes followed. Each row is 2,000 peers with `GOMAXPROCS=4`, in three alternating runs. CPU
time includes the peers. All rows but the first also skip proofs for claims that are already granted,
and use twice as many verification goroutines.

| variant | CPU time (s) | last peer joined (s) |
|---|---|---|
| first version | 58.8, 52.7, 53.8 | 21.8, 16.1, 16.0 |
| proofs verified in batches of 32 | 45.3, 43.4, 45.1 | 13.2, 11.7, 12.8 |
| f+1 authorities verify each key first | 51.7, 44.8, 49.7 | 20.2, 12.5, 15.8 |
| pending peers are told the queue's delay | 48.5, 47.8, 48.2 | 14.6, 14.0, 14.0 |
| all three (chosen) | 44.6, 43.3, 48.1 | 11.7, 14.0, 14.2 |

The gains were expected to multiply, and they do not: at this size batching alone gives the whole
18%. The other two act only while queues are long. They were kept for larger bursts, where their
effect has not been measured.
