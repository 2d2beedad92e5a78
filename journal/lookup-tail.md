# The slowest lookups of returning seekers

## Method

Scaled-down copies of `meshwork-full` failed: one on 6 cores of a shared machine stalled, and one with 6,000 peers on 32 cores completed no lookup, before or after these changes.
We therefore traced every call in virtual time, with a throwaway harness: real seekers, read servers, transport and liars, home links, scripted certificates,
16 rotating cohorts of 160, 200 small topics, and 30,000 hot records on 64 replicas at 6 lookups/s each. 6,000 seekers made one lookup per 40 s.
Handlers took 3 ms on average, and 1% of them up to 60 ms more. The model is optimistic: the full runs had 260 and 383 ms where it has 186 and 192.

## Causes in the slowest 2%

| Lookups | Largest causes |
|---|---|
| three regions, hot | 85% slow fetch. A seeker whose server had a 2 Mbit/s uplink blamed its own link, so no other server looked better |
| three regions, small topics | 23% distant pin without a measurement, 21% hedged fetch, 15% referral after a rotation |
| five regions, hot | 37% hedged fetch, 30% repeated pin, 20% slow fetch |
| five regions, small topics | 83% distant pin. The seeker gave up waiting after 130 ms, and ignored the near server that answered a moment later |

Descriptor downloads were at most 1%.

## Changes

p99 in ms of 6,000 lookups, one run each. Each row includes the earlier ones. Differences below about 20 ms for small topics are noise.

| Change | Five regions: hot | small | Three regions: hot | small |
|---|---|---|---|---|
| Before | 252 | 413 | 186 | 192 |
| One late reply no longer stops measurements (with the first failed attempt below) | 247 | 408 | | |
| The first measurement runs to its end, and a short referral is replaced before its use | 247 | 399 | | |
| A newly measured server overtakes much slower calls | 242 | 326 | | |
| The link is blamed only for what two senders share | 249 | 343 | 152 | 165 |

Reverting only the first change gave 368 ms for small topics. Requests and bytes per lookup stayed within 2%. At a uniform 80 ms, the p99 stayed at 300 ms.

What remains on the hot topic in five regions is one failed call where a near round trip takes 57 ms: pin, hedge delay and fetch add up to over 200 ms.

## What failed

| Attempt | Result |
|---|---|
| Exempt only servers that call themselves slow from the link estimate | hot, three regions: 184 ms. Servers report that late, and liars never |
| A limit for "near" that grows with the nearest round trip | five regions: 253 and 343 ms, no gain |
| Two pins at once above 50 ms | 252 and 349 ms, with a third more pin requests |

`peak-wan` was not improved. In one traced run on 32 cores, 8% of its lookups were refused, and seekers started 1% of their lookups over 70 ms late.
The refusals were in the first 10 s, whose slowest complete lookups had met stale snapshots. Its best windows had a p99 of 325 ms.
