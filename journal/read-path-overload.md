# Less work on the read path in an overload

## Problem

A topic of 100,000 providers [collapsed](where-the-time-goes-stripes.md#a-second-run) on 80 machines, and the read path then did more work instead of less.

| Evidence from that run | Cause in the code |
|---|---|
| A refusal took as much of a seeker's CPU time as a complete lookup, 9 to 10 ms. 24% of that time verified stale or incomplete offers | Each search verified an offer, and each better one again. A flagged certificate also took the descriptor |
| 230 replicas started at once. By the estimate's formula, the count reached its cap of 1,920 within 20 s more | A large topic's reserve is three times its need, and one step could add all of it |
| Polls of members caused 61% of the certificate checks of replicas | Every child with a late bundle changed its parent and polled a member, in every slot |
| From 20 to 30 s, lookups with 20 or more calls made over half of the hot topic's calls | By the code, these are sweeps and repeated passes |
| The share of hot lookups with a hedged fetch rose from 19 to 47% in 10 s | Hedge delays ignore the wait for a CPU |

## Reproduction

**We did not reproduce the lasting collapse on one machine.** With 240 serving peers and a topic in four stripes on four cores, a load of 950 lookups/s cut the hot topic to 14 to 20% complete.
But the seekers' process starved, the cohorts stayed fresh, and lookups were complete 10 s after the load halved. With 500 peers, the host was saturated before the measurement.
That machine was shared: the same build completed 76 to 91% of one scenario's lookups. We therefore ran two builds at the same time, and then swapped their cores.

## Each change

Counts are from virtual time, with one run before and at least three after. [spec/replicas.md](../spec/replicas.md) and [spec/partial-samples.md](../spec/partial-samples.md#known-stalls) have the rules.

| Change | Measure | Before | After |
|---|---|---|---|
| An offer that only explains a refusal is not verified | Seekers' CPU seconds for certificates, in a real run with 9,200 complete and 11,000 refused lookups | 18.4 | 10.1, all for complete ones by the code |
| A renewal sends one wave and no ballots | Calls per refusal of a rare seeker | 15 | 8 |
| Children back off their checks of a late parent | Polls of members in 16 slots, of which the roots send about 210 | 598 | 275 |
| Shared servers back off their polls of a stalled cohort | Polls in 32 slots, of which the roots send 256 | 480 | 350 |
| Two proven replicas precede a sweep | Calls to members when all hinted replicas lack the version | 16 | 0 |
| They also precede the roots after overload replies | The lookup, when all base replicas are overloaded | refused | complete |
| A late timer defers the hedge | Calls per hot lookup in a real overload, two swapped pairs | 6.3, 7.3 | 5.0, 6.1 |
| | Complete lookups of those runs | 72, 78% | 76, 82% |

With real processes and a stalled root cohort, the seekers took 0.75 cores for 250 refusals/s, against 1.3 for as many complete lookups. Before, they took 1.35 against 1.6. Each is one run.

These have tests of their rule, but no measurement of their own gain:

- A striped topic's reserve grows by a quarter per step, and not while the server's snapshot is late. Each step waits for its replicas, so slow starts slow the growth.
- That reserve is at least half of the need at any load. It used to vanish at about 7,500 lookups/s, so a burst to twice the target would have started about 3,000 replicas at once. We estimate its cost there at 40 cores.
- A new replica pauses its downloads without a complete snapshot, and shared servers do not grow for the lookups of stalled cohorts.

Shared servers also verify only the first of consecutive flagged certificates, and a wave takes the referrals of only one empty reply. Neither has a test or a measurement of its own.

**The price of unverified offers:** a liar can choose the prefixes and reasons that a refusal states. It cannot cause the refusal, which rests on the verified servers as before.

## On 80 machines

`meshwork-recovery` ran once with all of the above except the deferred hedges, and with changes to the providers and to certificates. It was stale from about 75 to 110 s, and then recovered at full load.
But during the rise, with 30% idle CPU time, the hot topic's p99 was 1.0 to 1.6 s, against 370 ms later at a higher load. Replicas that ran before the rise sent 3 to 4.2 Mbit/s from its tenth second,
and most later ones 0.5 to 1.5. Seekers left a replica only once it was busy, 62 to 72% of lookups fetched in more than one round trip, and 20 to 31% had a reply that took over 95 ms.

**A wrong guess:** that run had a reserve of only 1.5 times the need, to halve the starts. Seekers then learned even fewer replicas in the warm-up. The factor of three is back below its cap, in paced steps.

A seeker now moves to proven replicas that are no parents whenever the count has grown by a third. `TestMeasureRamp -ramp.rate 300 -ramp.warmup 20 -ramp.duration 40`, one run per row. The later rows also have the larger reserve.

| | p50 / p99 at 0, 10 and 30 s, ms | kbit/s at 30 s, indexes 0-15 / 64-127 / 128-191 |
|---|---|---|
| No move | 112 / 400, 104 / 408, 80 / 400 | 1,453 / 1,075 / 534 |
| After a third, without the first quarter (kept) | 112 / 616, 72 / 280, 72 / 216 | 1,066 / 1,111 / 889 |
| After a quarter, without the first third | 120 / 464, 80 / 296, 72 / 200 | 1,003 / 1,056 / 977 |

At 200 lookups/s, the p99 from 10 to 50 s fell from 272 to 344 ms to 184 to 240. A move takes effect with the next lookup, so the first window gains nothing.
It costs a page and six probes per stripe, whose CPU time virtual time does not show.

**The move, the factor of three and the deferred hedges are reverted,** because [a second run on 80 machines](where-the-time-goes-target.md#the-collapse-at-a-third-of-the-size) was worse with them.

## Tried or considered, and not kept

| Option | Result |
|---|---|
| One pin instead of two or three behind a queue of 40 ms | 10 to 25% fewer calls in the real overload, but 77 and 94% complete against 91 and 86%. Its effect on slow links is unknown |
| Retiring long-stale replicas | Not built: each would download its stripe again just when the cohorts recover |
| A cache of fingerprints | Not built: at most 1.9% of the peers' CPU time in the collapse, and a member rarely repairs one version twice |
| Referrals only to the new replicas | Not built: reports go to the referrals, so those replicas would overestimate the load |
| A smaller wave | Not built: it raises the chance that liars hide the end of a stall |

## Not solved

- The cost of a healthy lookup is unchanged. On machines, each raced pin of a small topic adds about 8 kB, probably the absent signers' keys, and over half of the lookups make more than their least number of calls.
- The first refusal of a topic still takes up to eleven pins, and for an unsplit topic the descriptor.
- Sweeps still have no budget across seekers.

## Review of unverified offers and of paced growth

A strict refusal parses offers without their signatures, and servers stop growing for stalled cohorts ([rules](../spec/partial-samples.md#known-stalls)). A review found two defects.

### One liar chose the expected recovery

`complete_by` derives from the timestamp of the best offer. If no honest server had a snapshot, one forged offer advanced it by 30 minutes, or by any other amount.
A timestamp near the smallest integer made its age overflow. It then beat the honest offers, and the refusal stated no end at all.

| Option | Cost | Error |
|---|---|---|
| Verify a certificate that is 8 s older than its shards | rare | unbounded for unsplit topics |
| Ignore unverified timestamps | none | a new seeker states an end that moves with each lookup |
| **Verify a certificate that is over 30 s old and precedes the known start of the stall** | one verification per search, until a seeker has confirmed an old stall | at most 30 s early, within the estimate's margin of 60 s |

### Partial samples of small topics got no further servers

An estimator discounted the lookups of stalled cohorts, although partial samples fetch records. Now a request for records of a cohort that has been stalled for 16 s suspends that discount for 5 s,
as it does for a topic's own replicas. Lookups that pinned a complete snapshot just before a short stall do not.

### Left as it is

- A forged offer can outrank a genuine one that was complete at the call and stale at its arrival. That refuses a lookup only at the start of a real stall.
- A wave to reserve replicas has no padding. A seeker over 200 ms from its region, without keys and tokens, could miss a heal for one lookup. With 24 seekers at 280 ms, none did, but they held tokens or keys.
- After a heal, a lying parent can keep its child stale for the rest of that child's backoff: up to 8 slots, or 16 in a shared stripe.

## Two crashes at a change of the header

**A renewal without a replica set.** On 80 machines, one seeker process died of a nil dereference once in 1.4 million lookups. Its stack was lost, so the harness now quotes 40 lines of it.
One defect gives the same message. A renewal draws reserve replicas, plans its route again, and then asked for its region in the new route's replica set. That set is nil under a header proof without the topic's stripe lists.
A liar can send such a proof. So does an honest peer if the request names no topic and the client's latest header is whole, because the client then names no known sections.
The search now treats its region as unknown, and pads its requests. That this defect caused the observed crash is inferred: the test reproduces it only with a liar.

**A download outside the stripe.** A random stress test in virtual time (stalls, new epochs every 5 to 25 s, changing stripe depth, corrupted responses) found a negative index in a replica.
Its stripe had split while it downloaded a shard of the other half. That shard now comes from the members.
