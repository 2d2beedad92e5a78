# Fetching a first sample while the time is proved

This design was built and dropped. [Introductions from all authorities](introductions.md) replace it.

## Problem

The first design of introductions raised the p99 of `regions` from 189 to 432 ms. A first lookup took five serial round trips: to a random authority, from there
to a cosigner, the measurement, the pin and the fetch.

## What was built

- The authority answered two simultaneous requests: with peers at once, and with the time proof after its cosigner. Measurement, pin and fetch overlapped that wait.
- One pin started together with the measurement.
- After a silent or discredited authority, three others were asked at once.

The ranks then left before the clock was verified, and a lookup may not change its snapshot. A slow clock, a lying authority and a replaying peer together could
get a first lookup refused as stale. They could not get an expired lease accepted.

| p99 in ms of first lookups, and of all; one run each | Without the overlap | With it |
|---|---|---|
| `cold-start` | 387 | 343, 333 |
| `clock-skew`, with a lying authority | 1,191 | 501, 458 |
| `compare-wan` | 445, 407 | 618, 302 |
| `regions` | 593, 432 | 689, 347 |

In two later pairs of quiet runs, `regions` had a p99 of 333 and 337 ms, against 189 without any introductions. The changes were not timed separately.

## Why it was dropped

With one random authority, the time proof takes the round trip to it plus that to its nearest cosigner: up to 370 ms in `regions`, and at least 320 ms for 3 of 16 seekers.
First lookups are 5% of that scenario, so its p99 cannot fall below 320 ms.

| Option | Verdict |
|---|---|
| Ask all four for their own time and a few peers | built later. We had calculated 150 ms and 2.2 Mbit/s; 16 servers with their round trips take 3.5. |
| Ask two, without cosigning | not built: by calculation about 235 ms |

Today's design keeps only the pin that leaves with the probes. Its ranks wait for the clock, which costs a first lookup 4 ms on average in five regions and 22 ms in `regions`.

## What else an authority sends

With 6,000 peers, before any seeker started, one authority sent 3.7 to 5.7 Mbit/s of descriptors, 1.8 to 1.9 of announcements, 1.3 to 2.1 of polled headers, 0.8 to 1.2
of check-in responses and 0.3 to 0.5 of referrals (two windows of 40 s; the CPUs of that run saturated). Introductions remove none of this.
