# Sampling options

## Problem

A scheduler could draw a fair quorum, and nothing else. Replacing five silent members took a second, unrelated draw: public draws of 50 and 55 from one snapshot and
seed shared 3 members. Weighting by capacity took a listing of the whole topic. Nothing limited one operator, or selected "any of these tags".

Each option has to be a function of the pinned snapshot and the seed. It also must not give a server a choice through what it can control: which records and tag proofs
arrive, and when. That second condition decided most of the design. [spec/sampling.md](../spec/sampling.md) has the rules.

## Reserves

| Option | Finding |
|---|---|
| Make every `count` a prefix of one order | Stratification depends on the count, and stored draws hash the count into their seed. New draws would lose the per-shard tolerance, and no released verifier could check even a plain one. |
| Reserves in the rules, with the seed from the whole digest | 50 + 5 and 50 + 10 would be unrelated draws. |
| **The digest commits to `reserve_count`, and the seed omits it** | Chosen. Members never depend on it, so it gives an organizer nothing to try. |

The permutation after the stratified members is uniform over the rest, so each reserve position holds each record with probability (1 − n/N) / (N − n) = 1/N.
A reserve is identified by its slot, not by the number of returned providers. Otherwise withholding a member's record would promote a reserve.

## Weights

| Option | Finding |
|---|---|
| One pass over the permutation, accepting with probability weight / cap | Not the promised distribution: a rejected record gets no second chance. With a high cap, it returns too few although enough match. |
| Rejection with replacement | Exact, but it needs N ln N trials to learn that too few match. |
| Rejection, with the rejected records kept in a weighted tree | Exact and finite. But every step depends on all earlier weights, so one withheld record leaves the whole rest undefined, and a lapse would redraw it. |
| **Exponential keys, with the arrivals generated in ascending order** | Chosen. No key depends on another record or on the time. It reads the same permutation, so prefetching, tag ranks and proofs are unchanged. |

The first three were rejected on paper. `math.Log` can differ between platforms, and a verifier in a browser must get the same order, so the variates come from von Neumann's
comparison method, and keys are compared as 128-bit products. Any cap up to 2^64 − 1 works.

## Operators

The obvious greedy rule is biased under withholding. If the first provider of an operator is missing, the second is no longer over the quota, and takes its place.
An attacker who shares a name with honest providers, as all unnamed endorsements of an issuer do, would gain exactly that. So a record that the missing ones *could* have put
over a quota takes a slot and is omitted. The price: with up to a fifth of 200 records withheld and a limit of 1, partial samples returned 48% of their slots, against 89% without a limit.

Operators are judged at the shard's timestamp. At the time of return, a delay past one endorsement's expiry would free a quota and change later members.
A name is shared by all listed issuers, because per-issuer names would give an operator one quota from each.

## Cost

`TestOptionsOnALargeTopic` draws 50 in virtual time, directly from the members, at 80 ms per round trip. Each record has an endorsement. Bytes are the frames of records and tags. One run each.
The CPU time is that of `BenchmarkOptions`, on other records that are already held, on a shared machine.

| Option | 30,000 in 16 shards | 250,000 in 256 shards | CPU, 200; 250,000 providers |
|---|---|---|---|
| none | 160 ms, 30 kB | 160 ms, 39 kB | 9; 12 µs |
| 5 reserves | 160 ms, 32 kB | 160 ms, 43 kB | 16; 19 µs |
| `reachable`, 75% match | 160 ms, 74 kB | 160 ms, 103 kB | 15; 26 µs |
| `weight_cap` of 2.6 times the mean | 160 ms, 73 kB | 160 ms, 105 kB | 56; 45 µs |
| `max_per_operator` 1, of 101 operators | 160 ms, 75 kB | 160 ms, 102 kB | 4.0; 3.8 ms, for the issuers' signatures |
| `any_tag`, 3 tags, 5% match | 240 ms, 51 kB | 405 ms, 437 kB | 23; 33 µs |
| `any_tag`, 2 absent tags | 160 ms, 11 kB | 253 ms, 289 kB | 21 µs; 35 ms |
| all, with 21 tags | 400 ms, 304 kB | 240 ms, 265 kB | 2.9; 3.4 ms |
| 1,000 from 101 operators: `rare_matches` | 542 ms, 2.6 MB | 632 ms, 3.8 MB | |
| a cap of 2^40: `rare_matches` | 400 ms, 1.4 MB | 407 ms, 2.0 MB | 72 µs; 122 ms to read all |

The worst gap was a wrong guess: that tag ranks are always cheaper than records. On 256 shards each tag costs about 90 kB, so "all" took 1.2 s and 2.6 MB although half of the providers had a tag.
Several alternatives above 100 kB now start with records, and fetch the ranks only if the measured rate makes that cheaper. Tag ranks never change a draw, so the seed stays.
That cut "all" to a tenth, and cost the rare alternatives 100 kB and one round trip: they took 320 ms and 335 kB before.

An impossible limit can be proven only by reading the topic. Below about 20,000 candidates a lookup does that, and is complete. Above, it ends with `rare_matches` instead of a timeout.
Like a timeout, that depends on the drawn ranks, so callers should resume rather than start again. The older filters keep reading, because lookups that completed before must still complete.

## Tests

A reference enumerates the exact probability of every ordered sample of eight providers, from the documented rules. 20,000 seeds per option and for all together gave p-values from 0.13 to 0.73.
The liars withhold records and tag ranks, outlast leases, omit shards, forge and reuse operator names, and claim every tag and the largest capacity. Fourteen single edits of the code each failed at least one test.

## The example

`examples/scheduler` measures a partial quorum against the requested size, and its workers take the longest lease. With 10 of a devnet's 25 peers stopped and 20% lying, its samples became partial and
it kept its rate: 21 to 28 jobs in each 30 s of a 270 s outage (one run). The samples were bounded until the redraw after 150 s, and then unbounded. For about 6 s around the redraw
they were empty, and one job retried 29 times. It ends with the leases: an outage without renewals for longer than `max_lease` leaves no worker to sample.
