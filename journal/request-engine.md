# One request engine

## Problem

The client side had a retry loop for each failure that some run had shown: three in the fetch of ranks alone. All timed out on
duration, so on a 512 kbit/s link every sample was hedged until it failed, at 13 times the bytes. A stale topic cost 13 to 16 snapshot requests per lookup.
One counter was shared by all seekers of a process. [overload.md](overload.md) describes that design.

## Design

`request.Execute` takes a policy, ordered tiers of candidates, a call and a check. It has one backoff type, one retry budget
per peer, and keeps its judgments in the transport's peer table. A caller that needs new candidates plans a further pass, while the slow calls of the last one continue.

Figures are from the tests of `seeker` and `server`, with the real transport in virtual time.

| Rule | Without | With |
|---|---|---|
| Each received byte defers the hedge, and the first ones also allow for one loss recovery: first sample at 256 kbit/s, relative to a fast link | 1.45 to 1.50 times the bytes, without the second part | 0.94 |
| Budget of 16 tokens and 2 per second, instead of 24 and 4: fetches of one lookup whose servers are all silent | 41 | 20 |
| A download continues by fingerprints at the next server: renewal pages per shard while fingerprints are refused | 14 | 3 |
| Busy servers provision replicas for their own capacity: lookups/s at 500 kbit/s each, relative to the pool's capacity | about half | about all |
| Overload replies of one wave count once, and two servers instead of three are asked unless idle: complete in the first 4 s of a surge | 96.7% | 99.9% |
| Failed peers take turns, and a new replica repeats the seeker's replica count: p99 in the third and fourth second of that surge | 4,031 ms | 1,428 ms |

The surge is `burst-unsplit` at a fifth of its seats and rate, without its ramp. Its first two seconds still have a p99 of 2.2 s. The
members must supply both the seekers and the new replicas' downloads from a burst of about 400 kB each; the old budget allowed 4 MB.
Replicas that start from other replicas would help, and are not built.

With 8 replicas whose budgets suffice for about 24 lookups/s, 27 per second were complete at twice that load and 26 at ten times.
All were complete from 5 s after the load fell. 500 first lookups at once were served in 15 s.

## Wrong guesses

- We avoided failed peers in the order in which their penalties ended. After an overload most had the long penalty for silence,
  so every retry went to the one that had replied "busy".
- We retried the nearest servers. Overload is regional, so those were exactly the ones that were full.
- Allowing 64 kbit/s before any measurement also fixes the slow link, but one liar that trickles could then hold a first lookup for most of its timeout.

The process-wide admission check was removed without a replacement. Servers now shed by themselves.

Interrupted downloads first continued by fingerprints alone. Pages are in position order and buckets are not, so every bucket
differed and each server started again. Downloads now continue at the next page.
