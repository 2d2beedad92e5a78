# What a failing lookup costs

## Problem

On real machines, lookups did not recover for 48 s after a one-way partition, and not at all after a region cut. Packets were the
limit there, and a failing lookup sent more of them than a successful one.

The retry budget and the circuit breaker both relied on a seeker's history. A seeker of the main job looks up once in 40 s, so it always had a
closed breaker and a full budget of 16 calls, and the transport retransmitted each of those.

## Result

Datagrams per lookup, in both directions, of returning seekers in four regions: real transport, virtual time, 16 shards
(`go test -v -run FailingLookup ./test/overload`). A successful lookup takes 19 to 20, and 19.5 kB. The "before" column is from
a larger instance of the test, with 64 seekers instead of 16.

| Servers | Before | After | Requests after: snapshot, records, referrals | kB after |
|---|---|---|---|---|
| Silent | 34 | 14 | 9, 0, 1.5 | 5 |
| All responses lost | 34 | 13 | 8, 0, 1 | 3.5 |
| Overloaded | 16 | 16 | 7.5, 0, 0 | 4 |
| Overloaded for records | 20 | 20 | 1, 7.5, 0 | 9 |
| Without any snapshot | 63 | 25 | 9, 0, 2 | 5 |
| Without the pinned records | 104 | 26 | 1, 9, 0 | 15 |
| Stale | 39 | 27 | 9, 0, 1 | 17 |
| Incomplete | 45 | 32 | 9, 0, 1 | 21 |
| Silent for records | 59 | 33 | 1, 21, 0 | 25 |
| 300 ms late (the lookup succeeds) | 90 | 29 | 5, 1, 0 | 27 |
| 1 s late (the lookup succeeds) | 124 | 51 | 5, 2, 0 | 48 |

The aim was at most the cost of a success. Five of the nine failures still exceed it, by up to 1.8 times:

- A seeker must ask six random members before it believes a stale snapshot, or liars could force refusals. That is 12 small
  datagrams, and the descriptor once per cohort. A default cohort's descriptor adds about 20 more than this test's.
- A seeker cannot tell silent replicas from lying ones. With nine calls in all, lookups failed too often where two thirds of the servers
  withhold. With a reserve for ten more, 2 of 2,500 failed; with twelve, and a refund of a successful request's calls, none of 1,500 did. Such a lookup has already obtained a snapshot, so the servers' admission bounds their rate.

## Gain of each rule

Each row disables one rule. One run each.

| Rule | Case | With | Without |
|---|---|---|---|
| A hedge replaces the retransmission | silent; silent for records | 14; 32 | 22; 93 |
| A delay that two servers shared defers the next hedge | 300 ms late | 29 | 46 |
| A request that fails everywhere penalizes nobody | the first lookup after an outage, which probed for new servers | 21 | 34 to 46 |
| A server omits a snapshot that is no better than the seeker's | stale; incomplete | 27; 32 | 39; 45 |
| Only two calls carry the snapshot's proof | without the pinned records | 27 | 36 |
| Hedge delays grow by half | calls of one request to silent, unmeasured peers; no difference with near servers | 7 | 9 |

The budget of 4 calls and one per second, instead of 16 and two, was not measured alone. It cut the snapshot requests to servers without one from 22 to 9.

The circuit breaker is deleted. It could refuse lookups for up to 4 s after an overload, and the overload tests pass without it.

## Wrong guesses

- **Every delivery may refill the budget.** A snapshot then paid for four retries of its records, and a busy seeker sent 1,030 fetches for 200
  failing lookups. Only a recovery's successes now earn more than they cost.
- **A repair can have half of the remaining time.** When every server had a call in flight, the search repeated the descriptor's download
  with ever shorter timeouts. In virtual time it never ended.
- **A refusal says when to retry.** Liars that asked for 2 s paused the calls to all other servers too, and failed 11 of 3,600 lookups instead of 1.
- **The best servers are worth retaining.** During an outage the nearest ones have just failed, so a new referral displaced exactly those.

## Retries that outlast the load

In the CPU case of `test/overload`, a lookup that started 5 s after the overload failed in 3 of 52 runs. Lookups from the overload kept
asking for a snapshot until their own 5 s timeout, so the servers' filters opened only after 5.3 to 5.8 s. The search for a snapshot
now ends up to 1 s before the lookup's deadline. None of 104 runs then had a late failure, or a late lookup above 1 s.

## Races that outlast the servers

A seeker asks two distant, idle servers at once. If they kept reporting spare capacity and failed every fetch, 200 lookups in 4 s sent 613 to 630 fetches at a round trip of 80 ms.
Without a race while the retry budget is empty, they sent 496 to 544, because each snapshot refills it. Without one for 1 s after a call has lacked a token, they send 424 to 442.
