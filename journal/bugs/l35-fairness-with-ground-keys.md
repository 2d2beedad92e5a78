# Row 35: fairness with ground keys was not measured

**Found by** an earlier audit. `liars.json` had stopped grinding keys, because that moved the capture statistic to z = −13 at 20% liars and +17 at 40%.

**Verdict.** No bias, and no code changed. Both runs are copies of `liars.json` on real processes, with 20% liars, `key_skew` into the prefix 12, and one phase per behavior.

| Run | Complete samples | Attackers in samples, and in the topic | Largest prefix error | Chi-square | Captures, and expected | Violations |
|---|---|---|---|---|---|---|
| 125 providers, 13 seats; half of the liars grind | 12,550 of 12,550 | 19.35%, 19.33% | 0.03 points | p = 0.34 | 2, 15.2 | 0 |
| 250 providers, 25 seats, a lying authority; all liars grind; the CPU was overloaded | 14,516, about a quarter | 21.67%, 21.59% | 0.03 points | p = 0.50 | 0, 295 | 0 |

In the first run, the checker also passed each of the 25 phases alone, with about 500 samples in 20 s. The attackers' share was within 0.43 points of their
population, which is about the noise of so few samples. No prefix was off by over 0.37 points, and the smallest p-value was 0.04.

**Not covered.** A bias under about 0.7 points in one phase would not show. `rejoin_cycling` affected no message in the first run. Cohorts of the default size and 40% liars were not run.

**The capture statistic.** A capture is a sample of 50 with at least 17 attackers. The report compares their number with the hypergeometric distribution, which
has no strata. Each shard gets its share of every sample, so attackers who fill one prefix get almost the same number of positions each time.

- At 20%, that prefix has about 13 positions, so no sample is captured. With no capture, z is about minus the square root of the expected number: −17.5 for 295.
- At 40% it has about 22, nearly all attackers. Almost every sample is captured, against about 87% without strata, so z is positive.

Grinding thus narrows the distribution, and leaves its mean. Below a third it lowers the attackers' chance. The `capture_rate` check is one-sided
and uses a binomial limit that holds for any placement of keys, so neither figure is a violation.
