# N141: filtered samples looked uneven in two runs

**Suspected by** model testers: one run had a p-value of about 0.005, and one a dispersion of 2.09. Their histories were not available.

**Verdict.** No bias was found, and no code changed. Such figures occur by chance among many runs.

| Run | Result |
|---|---|
| 4,000 seeded runs of 300 filtered samples, 3 of 12 matches in four shards, with 8 lapsed leases in one | 16 runs had p < 0.005, where 20 are expected. 66 had a dispersion of at least 2.09. |
| Those 1,200,000 samples together | p = 0.45. No provider was over 0.3% from its expected count. |
| 80,000 samples from read servers in virtual time: no filter, tags, capacity, IDs and issuers, each on one shard, a small split topic, replicas and a local replica, after changed tags, withdrawals and expirations | The 20 p-values ranged from 0.05 to 0.94. No shard was over 2.8 standard deviations from its share. |

The statistic conditions on each shard's part of each sample, so it is a chi-square variable with or without strata. A second one tests the shards' shares.

**Test.** `TestSamplesAreUniformOverTheMatches`. It fails for a sampler that prefers low ranks. `-fairness-samples` sets its size.
