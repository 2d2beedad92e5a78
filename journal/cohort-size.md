# Cohort size

## Problem

The promises hold while fewer than a third of a cohort's members are faulty, and the network must survive 20%
liars. Seats are drawn at random, so a small cohort often exceeds a third by chance. A sample of a hot topic
needs every cohort that holds one of its shards, so one stalled cohort out of 16 refuses all such samples for an
epoch. Cost grows with the size: each member signs once per round.

## Options

All figures are binomial tails from `cohortnet risk cohort --size N`, not measurements. They assume 20% liars,
16 cohorts, and 1.5% of honest members offline (15% hourly churn over 6 minutes).

| size | quorum | a third or more lie | liars can stall any cohort | liars alone are a quorum |
|---|---|---|---|---|
| 16 | 11 | 8.2e-2 | 82% of epochs | 3.3e-5 |
| 31 | 21 | 3.3e-2 | 54% | 1.1e-8 |
| 64 | 43 | 5.1e-3 | 15% | 3.8e-16 |
| 100 | 67 | 7.4e-4 | 3.3% | 3.1e-24 |
| 160 | 107 | 3.2e-5 | 0.26% | 1.2e-37 |
| 202 | 135 | 3.8e-6 | 0.045% | 5.2e-47 |

Forgery is negligible from about 64 seats. Stalling decides the size.

## Decision

The default is 160: about one epoch in 386, or five minutes in 32 hours, can be stalled by an attacker who holds
20% of all peers. 202 seats would cut that sixfold for 26% more signatures in every round.

`init` derives the size from `--liar-share` at the same stall risk: 19 seats for 5%, 37 for 10%, 73 for 15% and
499 for 25%. At 30%, no size up to the limit of 1,024 suffices. With 160 seats, 25% liars can stall 27% of epochs
and 30% can stall 99%, while even 50% liars hold a quorum in only 1.2e-5 of cohorts.

## Wrong guesses

- The risk limit was fitted to the size, not the reverse. The first limit, 0.003, selected 157 (0.00294) and
  failed the test that ties it to the default. It is 0.0027.
- More seats are not always safer. The stall risk is 0.26% at 160, 0.31% at 161 and 0.37% at 162, because the
  number of members needed to stall grows only at sizes 3f+1. The search therefore scans instead of bisecting.
  Quorums behave alike: 49 members are captured 1.17% of the time, and 51 members 1.77%.

Tails are summed from logarithms, since one minus the distribution function loses everything below 1e-16. The
tests compare them with exact rational arithmetic, to a relative error of 1e-9.
