# Liars that are all of a seeker's near peers

`TestLyingSharedServersCannotForceRefusal/silent` exceeded its 2.5 s in about 0.3% of its runs. Every peer of the seekers' region lies in it, including 7 of the 20 members.

## Cause

A log of each call, with 60 seekers per network, gave 2,880 lookups in 20 s.

1. Four silent shared servers exhaust the retry budget.
2. The next pass asks the nearest member and two random ones. In about 2% of the lookups all three were liars, and a fourth call followed up to 850 ms later.
3. If that failed too, the retries asked the members **by rank**. The best ranks belonged to the remaining near liars, and each call waited a second for its token.

Step 3 needs no shared server. Without one, 61% of the lookups took over 1.4 s, and each further near liar adds a second, up to a refusal.

## Options

| Order of the members after near servers have failed | Lookups with shared servers | Over 0.6 s | Slowest | Slowest without shared servers |
|---|---|---|---|---|
| Random for one pass, then by rank | 2,880 | 63 | 2.4 s | 3.5 s |
| Those that are not measured as near first | 4,320 | 9 | 2.7 s | 2.5 s |
| **Measured as distant, then unmeasured, then near** | 5,040 | 0 | 0.6 s | 1.6 s |

The second row failed because a seeker stops its probes at three near members, so up to four near liars were unmeasured. Each seeker had measured at least five distant members.

No option adds a call. We did not widen the pass, because silence can also be overload. A near liar can delay its replies to appear distant, but it then competes with all distant honest members
in a random order. Split topics and overloaded servers keep the order by rank.

## False overload

We then let the near fifth of 160 peers, with a cohort of 100, answer pins or fetches with silence, `unavailable`, `overloaded` or a mix. One case forced refusals: 3 of 24, when all near peers reported overload for records.
After four such shared servers, only one member is asked. It was the best by rank, and so often an unmeasured near liar. Every later pass starts with the shared servers again, and their next overload reply ends it.

That one member is now a distant one: 0 of 384 lookups were refused, and the slowest took 0.63 s. The later passes are unchanged, because they keep a real overload away from the members.
Liars that hold four of a seeker's shared servers and that distant member can therefore still cause a refusal.
