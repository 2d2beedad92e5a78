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

On a quiet machine at 126e82e, side by side on 8 cores each, three runs, all lookups complete:

| Transport | p50, ms | p99, ms | kB per lookup | CPU ms per lookup | of which seekers | Seekers' MiB |
|---|---|---|---|---|---|---|
| Datagrams | 168 | 260, 252, 270 | 28 to 29 | 38, 38, 36 | 5.0 to 5.3 | 132 |
| QUIC | 178 | 343, 340, 350 | 26 | 66, 65, 62 | 8.8 to 9.5 | 420 to 434 |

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

In the quiet `read-path.json` runs above, racing had a p99 of 226, 191 and 199 ms at 47 to 48 kB, against 260, 252
and 270 ms at 28 to 29 kB. It cost the seekers 0.2 to 0.4 ms more.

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

### A second pass over CPU time

Commit 7ba44c6 with one change removed at a time, side by side on 5 cores each of a quiet machine, three runs with
rotated cores: `compare-saturation.json` at 250/s with 700 peers and 2 cohorts.

| Variant | Seekers, CPU ms per lookup | Peers | Mean gain of the change |
|---|---|---|---|
| All changes | 4.46, 4.35, 4.00 | 6.9, 6.8, 6.4 | |
| No y coordinates for absent signers' keys | 4.81, 4.37, 4.19 | 7.0, 6.4, 6.3 | 0.19 ms |
| No cache of a seeker's own signature checks | 4.83, 4.42, 4.27 | 6.8, 6.2, 6.6 | 0.24 ms |
| Three raced pins even with a proven server | 4.53, 4.31, 4.12 | 7.5, 7.1, 6.8 | 0.4 ms at peers, and 1.3 kB |
| No stack reservation in calls | 4.48, 4.48, 4.16 | 6.8, 6.7, 6.4 | 0.10 ms |
| 2f921a9, before all of them (67 to 91% complete) | 7.04, 6.67, 6.50 | 10.1, 10.4, 8.7 | |

The differences are as small as the spread between runs, but except for the race's effect on seekers each has the same
sign in all three. The cache's gain depends on the workload: these topics have at most 300 providers, and with 30,000
it gains nothing. In microbenchmarks, key hints cut a certificate with 53 absent signers from 3.6 to 4.0 ms to 1.5 ms,
and packing a descriptor cut its decoding from 227 to 295 µs to 77 to 83 µs. Encoding frames in one allocation was
not measured by itself.

Rejected without being built:

- Ed25519 votes, of which a seeker checks a random few. A certificate just short of a quorum would pass.
- Schnorr multisignatures. A liar can abort their second round.
- A witness that replaces the final exponentiation, x coordinates for Ed25519 points, and AVX-512 IFMA. The libraries
  that we use expose none of them, so each would be our own cryptography. We later built and removed the witness:
  see [lookup-cpu.md](lookup-cpu.md).

## Roofline

`go test -run NONE -bench Roofline -cpu 1 ./internal/node/read/seeker`, and then the read path on the same quiet machine, at
7ba44c6 without the signature cache: 2,000 50-samples per second of the hot topic of `compare-saturation.json`. Serving is the
peers' CPU time less that of the 10 s after the load, so it omits the replicas' upkeep.

| Work, ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 50 signatures in one batch | 1.34 | 1.24 | 1.20 |
| Certificate | 1.35 | 1.46 | 1.26 |
| Merkle proofs | 0.18 | 0.18 | 0.17 |
| Roofline | 2.88 | 2.87 | 2.62 |
| Seeker, with history recording | 4.6 | 4.5 | 4.6 |
| Serving | 1.2 | 1.2 | 1.3 |
| Ratio | 2.0 | 2.0 | 2.2 |

That misses the target of 1.5. The seeker alone is at 1.6 to 1.7. An earlier figure of 1.8 divided by a roofline from a busy
machine and estimated the serving. In profiles on a shared machine, certificate and signatures are about 65% of a
seeker's time. The rest is system calls, allocation, garbage collection and CBOR, at 3 to 6% each. The largest item of
serving is that a member checks each certificate before it first offers it.

A later measurement at 25a44fb added the transport (0.09 ms) to the roofline, and also ran it during the load:

| ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Roofline, idle machine | 2.78 | 3.02 | 3.28 |
| Roofline, during the load | 3.25 | 3.31 | 3.24 |
| Seeker and serving | 4.22 + 1.05 | 4.31 + 1.15 | 4.43 + 1.20 |
| the same at 279cdbd, alternating | 4.49 + 0.97 | 4.37 + 1.23 | 4.53 + 1.15 |

Beyond verification the profile is flat. System calls and thread wakeups are the largest items on both sides, and no function
of ours takes more than about 2%. Pairings on BN254 should cost about half, but have only about 100 bits of security; not built.

A key set now remembers its last valid certificates, so a peer checks one once for all of its roles. We expected to save a tenth of
the peers' CPU time in `liars.json`. Single runs, with the other changes up to c7a0d69, gave 2.96 and 2.82 cores.

A local replica answers a 50-sample of 30,000 in 22 µs. It keeps verified records in arrays by rank.

## What failed: hedging under overload

Hedging assumes that a delay is one server's fault. The first version asked three more servers every
100 ms. On an overloaded machine a hot lookup then moved 150 kB instead of 31 kB, and a failing one sent
several times as many pin requests as a successful one. The window now widens after 1, 2, 4 and 8
delays, and retries ask three servers. A later run on a less overloaded machine moved 40 kB.

With three regions, a 20 ms neighbor set a hedge delay that a 200 ms server could never meet. After an
epoch change, busy servers passed seekers to random distant ones, and a lookup made 2.1 rank fetches
instead of 1.15. Such a fetch now waits 225 ms and adds one server. This change was not measured by itself.

A retry budget has since replaced the window, and measured round trips the 225 ms: see [overload.md](overload.md).
