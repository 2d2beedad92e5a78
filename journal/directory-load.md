# The authorities under load

## Problem

Four authorities of at most 4 cores must carry the check-ins and tickets of 200,000 peers at 15% hourly
churn. `bench/directory` runs real authorities against peers with their own keys and loopback sockets.

## Results

One run of `go run ./bench/directory -join 240s -duration 140s`, on 20 reserved cores of a busy 32-core AMD EPYC. Each
authority had `GOMAXPROCS=4`. Sockets were on loopback, without delay or loss. The run had 15 headers, each published
at least 4 s before its activation. It is shorter than the inactivity timeout, so it has no inactivity votes.

| per authority | |
|---|---|
| cores while 833 peers join per second | 1.85 |
| cores with 200,000 peers: mean, and busiest second | 1.28, 2.73 |
| peak memory | 937 MB |

| operation | count | failures | p50 | p99 | maximum |
|---|---|---|---|---|---|
| check-in | 2,100,716 | 0 | under 1 ms | 76 ms | 282 ms |
| initial join | 200,000 | 0 | 0.7 s | 1.7 s | 4.3 s |
| join under churn | 1,143 | 0 | 1.1 s | 2.4 s | 3.7 s |
| ticket | 4,477 | 0 | 0.4 s | 1.3 s | 3.2 s |

An earlier attempt with a 100 s join reached a roster of 53,000, because the peers' processes fell behind their schedule.
Three changes preceded the run above. Their gains were not measured apart at full size.

| cause | cost with 200,000 peers | change |
|---|---|---|
| each draw sorted all members under the ledger's lock | 380 ms per header (`BenchmarkChurn`) | the sorted list is kept, and changes are merged into it |
| the operator's census visits every member | about 240 ms every 10 s, extrapolated from 10,000 peers | every 60 s |
| check-in responses carried headers | see [header distribution](header-distribution.md) | only for a seat or replica that lacks one |

Left alone: encoding a ledger snapshot of 50 MB takes 1.8 s every 1,024 blocks, which delays the next block but no check-in.

## Proofs of possession

The runs below have 50,000 peers that join in 25 s, which is 240 times the arrival rate of the target's
churn. They are too short to contain the periodic check-ins. Quiet 32-core AMD EPYC, three alternating
runs each: `go run ./bench/directory -peer-count 50000 -join 25s -duration 2s`.

| | cores of one authority during the join | join p99 |
|---|---|---|
| every authority verifies each proof of possession on arrival | 2.80, 2.72, 2.80 | 11.8, 2.4, 2.0 s |
| the f+1 primary ones verify it first, in batches | 2.48, 2.50, 2.51 | 2.5, 1.7, 1.7 s |

No join failed. The host withheld CPU time during the 11.8 s run. Proofs of possession had been 37 to 47%
of an authority's profile. The
two parts were not measured separately. Join latency can rise by 1.5 s while an authority is down.

The retry hint now counts all queued claims, so that peers poll less in a burst. Its gain is unmeasured.
