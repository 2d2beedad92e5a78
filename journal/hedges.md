# Hedges against liars that withhold together

## Problem

A liar that has delivered before, and answers the first round, is a seeker's best server. If all liars then withhold the records, a fifth of the fetches is late, and each single hedge
meets another liar with the same probability, after a longer delay. Each received byte also deferred the hedge, so a liar that kept back its last datagrams held a lookup for at least 160 ms more.

## Design

A fetch gets a deadline for its whole response, and three servers replace a late or failed one. They start with those that confirmed the version.
That applies only if the snapshot's server had bandwidth to spare, and the seeker's link is measured as fast and has no queue. Otherwise the earlier rules hold, because three responses would hurt a slow link and deepen an overload.
An overload reply is still replaced by one call. The three calls draw on the retry budget of four, so a second hedge is single.

A response that keeps arriving gets one more hedge delay. A server with a 2 Mbit/s uplink finishes within that, and no hedge could be faster.

## Results

The harness of [lookup-tail.md](lookup-tail.md), one run each. Cells have p99 and p99.9 in ms, and kB per lookup. The deadline and the triple hedge were not measured apart:
no liar of the harness can send part of a response, so only `TestWholeResponseDeadlineAndTripleHedge` covers the deadline.

| Liars | Single hedges | Triple hedges |
|---|---|---|
| `mix`, hot topic | 209, 441, 31.6 | 183, 292, 32.3 |
| `withhold_records`, hot topic (1,400 lookups) | 319, 554, 34.2 | 233, 277, 37.9 |
| `withhold_records`, small topics with neighbors | | 216, 534, 10.4 |

A seeker that has never timed a transfer hedges a large response singly.

## A refusal after one second of silence

If all seven members of a small cohort dropped their requests for 1 s, 4 of 16 returning lookups were refused. All seven calls stayed in flight for 2 s, and each pass meanwhile found no
server and doubled the backoff. Such passes no longer double it.

## A sweep that ran out of retries

`TestLyingServersCannotChangeSample/direct_sweep` failed once in about 600 runs. Its 16 requests go to four cohorts in which two thirds withhold. A silent server was penalized only when its
request ended, so the requests of one cohort spent the four tokens on servers that their siblings were already waiting for. After 20 unlucky calls the sweep continued at one call per second.
Concurrent requests now rank a server with a silent, overdue call last.

A lookup over the real transport takes 75 ms of CPU time, and the failure itself did not recur there. A model with only the engine, the same cohorts and 4.6 s takes 0.5 ms and reproduced its rate. Both use virtual time.

| | Before | After |
|---|---|---|
| Model: failed sweeps | 11 of 20,000, or one in 450 runs of the test | 0 of 40,000 |
| Model: p99 and p99.9, s | 1.74, 3.07 | 1.09, 1.96 |
| Real transport: slowest lookup, s | 4.25 of 3,900 | 2.29 of 2,200 |

## A first lookup on a slow link

Without a header to download, a first lookup had not timed its link before it fetched the records. At 256 kbit/s it hedged both requests, and took 27.4 kB against 13.9 kB on a fast link.
The two datagrams of the snapshot arrive 31 ms apart, which now shows the slow link.

| Change, with a queue of 100 ms and of 250 ms | kB |
|---|---|
| None | 27.4, 20.6 |
| The spacing raises the queue estimate, by at most 60 ms | 24.0, 15.9 |
| Any data also earns the whole pause for loss recovery, because the full queue had passed one datagram of nine | 18.2, not recorded |

Waiting longer for every first snapshot would have added 40 ms to the hedges of fast links, and was not built.
