# Sharing a downlink among lookups

## Problem

Batches were limited per lookup. Of 150 concurrent samples of 500 on 10 Mbit/s, each got a part of its records, and one to three completed.

## Design

`seeker/fetch_queue.go` starts record fetches by deadline, within a window of 0.75 s of the link's rate, and refuses those that it cannot deliver in time as `overloaded`.
The snapshot and the ranks stay pinned, so a refused sample can be resumed. The rate is the greater of the goodput and the rate of single responses.
Lengths are the estimates of the rank proofs, about twice the bytes of small records, which the goodput corrects.

A fixed number of lookups was rejected without a run: eight suit 10 Mbit/s, but fill 1 Mbit/s for the whole timeout and idle a fast, distant link.

## Results

Complete lookups of one burst, in virtual time with four regions, before the last two rules below. One run without the queue, and three with it.

| Mbit/s | Lookups × size | No queue | Window of 0.75 s | Of 1.25 s |
|---|---|---|---|---|
| 1 | 20 × 500 | | 4 | 4 |
| 2 | 150 × 500 | 0 | 8 to 10 | 8 to 10 |
| 2 | 1,000 × 50 | 44 | 70 to 76 | 70 to 73 |
| 10 | 150 × 500 | 3 | 50 to 55 | 45 to 46 |
| 30 | 150 × 500 | | 148 to 150 | 148 to 150 |
| 100 | 150 × 500 | 150 in 1.9 s | 150 in 2.4 to 3.3 s | 150 in 1.8 to 2.8 s |

Up to 10 Mbit/s, nearly all others are refused within a second. The cost is in the last row: the window takes a few round trips to grow.

## What failed

- **Trusting the rate of single responses.** It passed in virtual time. On real sockets 9 of 150 completed, because one estimate was so high that all 150 fitted the window,
  probably from a response that was read out of a full socket buffer. Large fetches now get more than 1.5 MB/s only once the goodput has shown it. Then 89 completed, and a sequential client completes 75.
- **One order for all sizes.** A sample of 50 would wait for one of 10,000, or behind an estimate that an overloaded server had lowered. The first 32 small fetches now start at once.

[sampling-options-review.md](sampling-options-review.md) adds four rules for idle links. A fetch that waits for silent servers leaves the window after 1.5 s. Snapshot downloads and local replicas are outside the queue, and a single read that is too large for its link still times out.
