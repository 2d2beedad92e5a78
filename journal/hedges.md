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
