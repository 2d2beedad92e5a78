# Sampling

## Problem

A sample must be uniform over providers and match the shard populations, while a fifth of the
servers lie. A server that picks entries can pick accomplices. A server that only withholds can
still bias a seeker that redraws. So the sample has to be fixed before any server learns anything
about it.

## Decision

A sample is a pure function of a certified snapshot, a private seed, the filter and the time at
which leases are judged: `sampling.Draw`. Network lookups, local replicas and offline proofs all call
it. A lookup calls it in a loop, fetches whatever it reports missing, and returns when a call needs
no further fetch or signature check. The last call thereby judges leases at the moment of return.

## Dividing the sample among shards

50 draws over 16 shards of 1,801 to 1,944 providers, 200,000 samples each, on a shared machine
(`go test -run NONE -bench Allocation -benchtime 200000x ./internal/protocol/sampling`):

| Method | Worst deviation of a shard in one sample | Worst error of a provider's probability | Time |
|---|---|---|---|
| Uniform over the topic, no strata | 10.9 providers | 0.18% (noise) | 13 µs |
| Largest remainder | 0.78 | 24% | 1 µs, without ranks |
| Pivotal rounding | 0.998 | 0.05% (noise) | 9 µs |

Largest remainder gives the two spare draws to the same two shards every time. An attacker who grinds
a few keys into one prefix would win them. Pivotal rounding has both properties, and with fractions
held as numerators over the population it needs no floating point.

Filtered samples are not stratified. The certified counts cover all providers, and the shares of the
matching ones are unknown.

## Smaller choices

- **Own range reduction.** Proofs replay the draw, and `math/rand` promises a stable ChaCha8 stream
  but no stable reduction. A test vector fixes the output.
- **A missing record keeps its slot.** Replacing it would let a withholding server shift the sample to
  other shards. A partial sample is therefore a subset of the complete one.
- **Two spare ranks per 50** are fetched with the sample. By calculation, 1% of lookups draw a lapsed
  lease at 15% hourly churn, and their extra round trip would have set the 99th percentile.
- **Cursors are positions, not ranks.** Ranks shift with every registration and snapshots last 20 s.
  A position costs one more proof per page and never expires.

## Mistakes

- The search for a complete snapshot stopped at half of the timeout if it held any offer, even a
  forged one. A code review found it. Offers are now verified before the search settles for one.
- Exponential backoff, added later, could sleep from 2.2 s to the end of the 5 s timeout. The stale
  snapshot was then pinned with no time left, and partial samples were empty. A fault run found it.

## Failure: leases judged before a slow draw

A draw judged leases at its start, and then verified endorsements. With 10,000 providers that each carried four false
ones, a local sample took 1.96 s and returned, as complete, a lease that had ended 858 ms before (one run). A lookup over
the network repeated those checks after every fetch. A lookup now verifies each record's endorsements once, and draws
again if a selected lease has ended by the time of return.
