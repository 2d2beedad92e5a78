# Rotating the cohorts

## Problem

All cohorts were redrawn at once. Each epoch change raised the peers' CPU use by half and nearly doubled
the bytes per lookup. The target is that no 10 s exceed the steady CPU, bytes or p99 by 20%.

## Options

| option | handovers per cohort and epoch | cohorts that hand over together |
|---|---|---|
| all at once (`maxRotationStepCount = 1`) | 1 | all |
| staggered (chosen) | 1 | a sixteenth, with 16 cohorts or more |
| partial: an eighth of every cohort's seats, eight times (`rotation-partial.patch`) | 8 | all |

Partial rotation spreads the downloads, but every step changes every aggregate key, so every cohort
seals and imports eight times as often. The choice rests on these counts.

**The comparison has no valid measurement, and the 20% target is unverified.** All three designs ran
`scenarios/rotation.json` side by side twice, once scaled down, while other jobs kept the machine at load
averages of several hundred to 4,300. The staggered and all-at-once runs were 0 to 23% complete, already
before any rotation. To compare them, run that scenario on a quiet machine with the default build, with
the constant above, and with the patch.

On a usable machine, `scenarios/no-cohort-growth.json` rotated one or two of its 7 cohorts about every
10 s and stayed 100% complete. Its 10 s windows had 15.9 to 16.8 kB per lookup, 5.2 to 7.2 cores and a
p99 of 12 to 26 ms (one run, busy machine, 50 lookups per window, no window without a rotation).

## Design

- **Each step draws independently, from a fresh roster and seed.** The first idea was to prefer hosts
  without a seat. But liars can join just before a draw: beside 2,400 seated honest hosts, 600 new
  lying ones would be 79% of the candidates. Drawing a whole epoch ahead balances the load, but seats
  peers that have left, and shows the authorities the next cohorts early. The price of independence is
  that a small roster gives some peers more seats than others.
- **Each step starts a term**, whose witnesses are the first cohorts of that header. A term ends when no
  header lists it, so one lost cohort can be fenced while the others continue. In a directory outage,
  up to 16 terms need extensions instead of one. `test/endtoend/rotation_test.go` covers both cases.
- **A term ends 30 s after its planned rotation.** Witnesses start to sign extensions that early, so
  otherwise every step would cost a round of extensions.
- **Headers come 16 times as often**, and have about 4 kB. [Their distribution](header-distribution.md) therefore sends each peer
  at most one copy.

## Partitions

Rotations continue while a partition stalls the cohorts. Pausing them was rejected by reasoning, not by measurement: an
overdue cohort signs only with extensions from 73% of the witnesses, liars could cause the pause by staying silent, and
cohorts that have lost their members for good need the rotation.
