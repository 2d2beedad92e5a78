# First lookups without loading the authorities

## Problem

A new seeker asked all four authorities for the time, and the nearest for a header of 6 kB. In `cold-start`, 28% of the first lookups
were complete, and the others had no header. At 2 Mbit/s, an authority has 660 bytes for each of its 375 seekers per second. One
authority cannot vouch for the time, and the fallback, a majority of 15 members, confirmed a slow clock with probability 0.4%.

## Decision

One random authority returns 20 peers and the timestamps of f+1 authorities, which sign one Merkle root per batch of nonces. The
header comes with the first snapshot. A seeker that knows a peer needs f+1 members to confirm its clock.

| `cold-start`, 32 cores | First lookups complete | Their p99 | Authorities' cores | Busiest authority |
|---|---|---|---|---|
| Before, one run | 27.9% | infinite | 0.94 | not recorded |
| After, two runs | 100% | 387, 391 ms | 0.22, 0.21 | 1.83, 1.80 Mbit/s |

Two earlier runs on five and three machines had a p99 of 2,274 and 501 ms. In the first, one machine with much stolen CPU time stalled for 3 s.

With the 275,000 seekers of `meshwork-surge` on 6,000 peers and 15 machines of 8 cores, the measured interval was 97.9% complete in its first
5 s, and at least 99.93% afterwards. While the seekers started, 11 machines had almost no failure of their own, and three lost up to 84% of their lookups,
probably to their CPU load. The shortened setup also left the hot topic incomplete for 15 s of that start. That run's answers were not checked.

## What it costs

One run each; the three scenarios shared 32 cores. Returning seekers were unchanged.

| p99 in ms, of first lookups and of all | Before | After |
|---|---|---|
| `compare-wan` | 343, 308 | 445, 407 |
| `regions` | 296, 189 | 593, 432 |
| `clock-skew`, with a lying authority | 415, 391 | 2,975, 2,100 |

A single exchange cannot find the nearest authority, and it waits for a cosigner. By calculation, `regions` would be slower than before even without one.

The lying authority backdates its proof or names a silent peer. Asking all authorities after an invalid proof, instead of a cohort, gave
2,229 ms for first lookups. Counting unanswered measurements as failed peers then gave 1,290 ms. Those two runs had 5 busy cores.

## Options

| Option | Verdict |
|---|---|
| A separate request for the header | built first: five round trips instead of three and a short wait |
| Peers collect the batches | not built: at low rates each lookup still reaches the authorities, and collectors can lie or leave |
| Members' signatures for every new seeker | not built: a descriptor and 81 calls per first lookup |
| Parallel calls for peers and time | not built: saves one round trip at uniform latency, but needs about 2.0 Mbit/s |

## Mistakes

- The first version accepted any genuine header from an introduced peer, so a liar could replay an old one. The introduction now names the generation.
- Sorting peers by round trips that were still arriving chose a distant one in about 1% of the lookups.
- Repairs that hedged among late peers used the lookup's retry budget. They now make two calls, and end when a late snapshot arrives.

`readnet` now marks a handler as waiting before it delays a response. Otherwise a delay of 1 s also stops the socket's reader, so a server
answers one request per second. An audit ran that case of `amplification_test.go` 20 times each way. With the mark, all runs passed.
Without it, four lost one of 16 lookups, and one sent too many datagrams afterwards. The case therefore tests late servers, not blocked ones.

## Background work

None of these was timed alone.

- A member rewrote all its headers for each new one, 16 times per epoch. It now writes when its seats change, and every five minutes.
- Header polls pause while announcements arrive, and servers wait for a header instead of waking every 2 s.
- A peer's check-ins with all authorities share one wakeup.
- An idle directory decides a block every 5 s instead of every second. When the schedule needs one sooner, an authority submits an empty batch.
