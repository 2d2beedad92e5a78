# CPU time per lookup at half the target

## Problem

`meshwork-half` ran out of CPU time on 496 cores. A lookup's marginal cost was about 24 ms: 10.6 in the seeker, 8 in the peers, and the rest in the machines' tunnels, at 14 cores per Gbit/s.
The target needs half of that. **We did not find it.** One change removes a fifth of the seekers' garbage, and whole runs cannot resolve its gain in time.

## Where a lookup's work goes

Real processes with `GODEBUG=cpu.avx512f=off`, on three shared cores: 840 peers, four cohorts of 20, two regions, no liars. A topic of 600 providers in four stripes got 60 lookups/s from seekers
that return every 10 s, and 20 small topics got 40/s. One run of 30 s each; steal time was not recorded.

| Seekers | Before | A route is partitioned once |
|---|---|---|
| Allocated, MB | 1,801 | 1,443 |
| of which `selectStripe` | 371 | 82 |
| of which the Ed25519 library's tables | 415 | 391 |
| % of the profile: `selectStripe` | 4.7 | 2.1 |
| garbage collection; allocation | 11.9; 7.8 | 9.7; 5.8 |
| certificates; record signatures | 30.8; 17.4 | 30.4; 17.1 |
| ballots and probes | 4.5 | 4.9 |
| Cores | 0.57 | 0.51 |

The last row is no evidence, because the unchanged signature checks also took 12% less. Those are half of a seeker's time. The second build also has a few unrelated fixes.
In the peers, certificate checks were 37%, followers 12% with their checks, saving the resolver's cache 3%, and the handlers of ballots, ranks and pins 3, 3 and 2%. The seats were small, so this says nothing about their trees.

Counts in virtual time, from an instrumented `rpc.Method`, with 160 seats of which about 11 are absent from each certificate:

| Per returning lookup | Calls | Response, bytes |
|---|---|---|
| Four stripes, every 10 s: pins | 1.2 | 1,750, of which 980 are keys, 490 the snapshot and 200 headers |
| ballots | 8.3 | 61 |
| ranks | 4.1 | 3,750, at 2,000 records |
| Small topics in 24 cohorts, every 20 s: pins, one or two per lookup | | 5,400, of which 3,400 are keys, 1,130 headers, 510 referrals and 320 the snapshot |
| probes of shared servers and estimators, while the load grows | 5 to 6.5 | 6 |

Ballots are 17 of a striped lookup's 48 datagrams. A seeker's first striped lookup and its background tasks take about 210 datagrams, mostly for up to 47 probes.

## Why a small topic's lookup took 36 kB

**Our guess, the headers and lists, was wrong:** a header's proof is 1.3 kB, and pages were under 0.3 kB per lookup. Nearly all of the healthy lookups of that run were a seeker's *second*, and a lookup's bytes include
all traffic since the previous one, here the choice of shared servers. The rest is probably the absent signers' keys: with 24 cohorts, almost every lookup meets one whose keys the seeker lacks, and each raced pin carries them again.

| Second lookups of five providers, with at most three calls | Count | Median, kB |
|---|---|---|
| Another topic than the first | 971 | 28.5 |
| The same topic | 16 | 19.2 |

The difference would be about 30 keys. The run did not record the signers, and the virtual networks have a third as many absent ones.

## Failed: one ballot for a reliable stripe

In [sole-voter.patch](sole-voter.patch), a stripe's best replica is its only voter after three deliveries without a failure or a busy answer.
`TestTailOfReturningSeekers/hot -tail.stripes 2 -tail.interval 10s -tail.ramp 20s -tail.seekers 400 -tail.lookups 11 -tail.peers 600 -tail.providers 800`, one run per figure:

| | Two ballots | One after two deliveries | One after three |
|---|---|---|---|
| Mix of liars: ballots; datagrams | 8.3; 46.6 | 4.0; 36.3 | 4.6; 38.4 |
| p99, ms | 198 | 200 | 193 |
| p99 with `hide_manifest` | 193 | 196 | |
| p99 with `withhold_records` | 237, 263 | 276, 289 | 307, 234 |
| `TestCompareStripes`, 30,000 providers: complete per second with one region overloaded | 153, 161, 186 | 155, 160, 186 | |

**It made seekers sweep the members when one stripe lags:** `TestSeekerPinsAVersionThatALaggingStripeHolds` failed 4 of 12 runs, against none of 120. It also failed when the pin's server did not count as the voter.
We did not find the cause. Sweeps feed a collapse, so the change is shelved, although its fifth of the datagrams is the largest gain that we saw.

## Not built

| Option | Estimate |
|---|---|
| Rounds wait longer for the seats that signed the previous checkpoint | Each absent signer costs about 300 bytes per cold lookup. It delays receipts, and needs the signers' counts of a real run first |
| No raced pins while the cohort's keys are missing | One or two copies of the keys, for a hedge in the tail |
| No y coordinates with the keys | A loss: 96 bytes cost 11 µs in a tunnel, and a square root 45 µs |
| Reuse the Ed25519 library's tables | 27% of the seekers' garbage. Its API cannot |
| Profile seats with thousands of records | The idle network's 105 cores and its 1 MB of heap per provider are unexplained |
