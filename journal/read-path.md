# The read path: two round trips

## Problem

A lookup needs two round trips: one to pin a snapshot, one to fetch the ranks. At 80 ms the target of
300 ms for the 99th percentile leaves room for one failure, and a fifth of the servers may cause one.
Most seekers are cold: no connection, an old manifest, often an old epoch.

"Idle machine" below is 32 cores running `scenarios/peak-wan.json` (2,000 lookups/s, 80 ms, 0.5% loss,
20% liars), shortened to 30 s with one epoch change, and with 4 cohorts so that it fits.

## QUIC against datagrams

`scenarios/read-path.json` (60 lookups/s), the variants running side by side on a machine that other
work overloaded (load average 110 to 160 on 32 cores). Latencies are inflated; the order is the same in all four runs.

| Transport, with replicas | Complete | p50, ms | kB per lookup | Seekers' cores | Peers' cores |
|---|---|---|---|---|---|
| Datagrams | 100, 100, 94, 100% | 197, 185, 1,111, 191 | 33, 32, 53, 31 | 0.31 to 0.40 | 1.6 to 2.1 |
| QUIC | 70, 100, 26, 95% | 2,058, 228, infinite, 311 | 120, 31, 166, 67 | 0.68 to 1.39 | 3.4 to 5.3 |

Every answer proves itself, so a handshake buys nothing, and under CPU pressure handshakes for hedges
add to the pressure. Datagrams are the default. The pin request doubles as address validation: its
reply carries the token that lets the large second reply come in one round trip.

## Racing against hedging

Both ask three servers for the snapshot. Hedging then fetches from the winner and adds servers after
1.25 round trips. Racing fetches from two at once. Idle machine, hot topic, alternating runs:

| Dispatch | p50, ms | p99 of the last 3 s, ms | kB per lookup | CPU ms per lookup, all processes |
|---|---|---|---|---|
| Hedge | collapsed, 171, 171 | collapsed, 254, 252 | 42, 43 | 11.0, 10.9 |
| Race | 171, 171, 173 | 184, 185, 186 | 67, 66, 65 | 11.7, 11.7, 11.8 |

Racing has the better tail but misses the 60 kB limit. Hedging meets both limits and is the default.
In the collapsed run the topic was still splitting when the load began, the CPU saturated, and only
38% of the lookups were complete.

## Changes, each by itself

| Change | Before | After |
|---|---|---|
| Proposers collect votes for up to 94 ms beyond the quorum | hot p99 of the worst 3 s at an epoch change: 787, 800 ms; seekers 10.8 cores | 401, 271, 272 ms; 8.7 to 9.3 cores |
| Servers that were silent during the pin race are not asked for ranks | hot p99 of the worst 3 s in `replica-kill`: 474, 560, 647 ms | 283, 283, 299 ms |

Both pairs are from the idle machine, but from consecutive rather than alternating runs. The first
also includes slower header polling and paced descriptor prefetches, which do not affect seekers' CPU.

The first was a surprise. The suspect for the slow epoch change was the 28 kB descriptor. The profile
showed key decompression instead: a certificate with exactly 107 signers has 53 absent ones, different
in each round, and each costs a square root in G2. A check took 3.8 ms with new keys and 1.5 ms with
cached ones. Uncompressed keys would have added 15 kB to each descriptor. Waiting for the late votes
costs no bytes, and deriving the signers' key fell from 20% to 3% of a seeker's profile (the second
figure with 64 seats).

The following were part of the first design and have no measurement of their own:

- One of the raced pin requests asks for the descriptor, and goes to a server that answered before.
- Servers attach four member addresses per cohort, so that a seeker can pin at a cohort whose descriptor
  it is still fetching.
- Reads stay with a sealed generation for 4 s, until its successor has a certificate.

## Roofline

`go test -run NONE -bench . -cpu 1 ./internal/seeker`, 30,000 providers, on a busy machine:

| Work | ms |
|---|---|
| 50 signatures in one batch | 1.42 |
| Certificate | 1.49 |
| Merkle proofs | 0.19 |
| Sum | 3.10 |

Seekers' processes used 4.4 to 4.7 ms per lookup in peak-wan on the idle machine, where 40% of the
samples are small, and 5.1 ms with only 50-samples. That includes link emulation and history recording,
about 6%. Serving adds up to 1 ms. The read path is thus at about 1.8 times the roofline, and misses the
target of 1.5. No single item is left: the rest is system calls, goroutines, CBOR and garbage collection.

A local replica answers a 50-sample of 30,000 in 22 µs. It keeps verified records in arrays by rank.

## What failed: hedging under overload

Hedging assumes that a delay is one server's fault. The first version asked three more servers every
100 ms. On an overloaded machine a hot lookup then moved 150 kB instead of 31 kB, and a failing one sent
several times as many pin requests as a successful one. The window now widens after 1, 2, 4 and 8
delays, and retries ask three servers. A later run on a less overloaded machine moved 40 kB.

With three regions, a 20 ms neighbor set a hedge delay that a 200 ms server could never meet. After an
epoch change, busy servers passed seekers to random distant ones, and a lookup made 2.1 rank fetches
instead of 1.15. Such a fetch now waits 225 ms and adds one server. This change was not measured by itself.

Overload still does not shed itself when the CPU is the limit and seekers share it with cohorts: late
certificates make lookups stale, and the failing lookups keep the CPU busy.
