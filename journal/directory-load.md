# The authorities under load

## Problem

Four authorities of at most 4 cores must carry the check-ins and tickets of 200,000 peers at 15% hourly
churn. `bench/directory` runs real authorities against peers with their own keys and loopback sockets.

## Results

**No run with 200,000 peers has completed.** The first one, with a 100 s join on a busy machine, reached a
roster of 53,000. The peers' processes fell behind their schedule while each authority used 1.05 cores.
The second was stopped to free the machine. A join costs about 13 ms of CPU, nearly half of it in the
peer, so a quiet 32-core machine needs about `-join 190s`.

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
