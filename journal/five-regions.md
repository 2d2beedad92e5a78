# Lookups in five regions, before and after

## Problem

In cdaa3aa, lookups [mostly waited for distant or useless servers](where-the-time-goes-cdaa3aa.md). The physical limit of the p99 is 132 ms for
the hot topic, 126 ms for small topics and 243 ms for first-time seekers, and the target is twice that. This entry measures all changes up to 05f04af together.
Their designs are in [near-servers.md](near-servers.md), [hedges.md](hedges.md) and [first-lookups.md](first-lookups.md).

## Method

```sh
cohortnet-bench run scenarios/five-regions.json --peer-processes 8 --output out
```

The scenario has 3,000 peers on home links, 400 lookups/s for 150 s, 20% liars and 15% hourly churn. The builds alternated, three runs each,
on an otherwise idle virtual machine of 32 cores (AMD EPYC of family 25, model 1, without AVX-512; Go 1.26.8). Over each whole run, the cores were 65 to 75% idle.
Each build ran its own default protocol version, 3 and 4, and its own liars. Only 05f04af traces its lookups, and its CPU time includes that.

With 8 peer processes, the default here, both builds put the four authorities in the same regions: all but Asia.
With some other counts, such as 16, cdaa3aa puts two in one region, and the first-time latencies are not comparable.

## Result

**Each p99 is within 1.5 times its limit in the median run, and 1.61 times in the worst.** Every run completed all 60,226 lookups without a violation.

| Three runs | cdaa3aa | 05f04af | Limit | Median over the limit, before to after |
|---|---|---|---|---|
| p99 of the hot topic, ms | 213, 207, 213 | 193, 180, 180 | 132 | 1.61 to 1.36 |
| p99 of small topics | 372, 372, 364 | 158, 155, 155 | 126 | 2.95 to 1.23 |
| p99 of first-time seekers | 662, 618, 662 | 391, 354, 361 | 243 | 2.72 to 1.49 |
| p90 of the hot topic | 137, 133, 139 | 139, 136, 136 | | |
| p90 of small topics | 197, 201, 195 | 126, 126, 126 | | |
| p90 of first-time seekers | 486, 477, 482 | 290, 284, 284 | | |
| p50 of the hot topic | 102, 101, 101 | **105, 107, 105** | 91 | 1.11 to 1.15 |
| p50 of small topics | 110, 110, 109 | 97, 97, 97 | 88 | 1.25 to 1.10 |
| p50 of first-time seekers | 281, 290, 284 | 219, 219, 219 | 186 | 1.53 to 1.18 |
| kB per hot lookup | 30.8, 30.9, 31.6 | **32.9, 32.9, 33.5** | | |
| kB per lookup of a small topic | 17.9, 18.2, 16.7 | 17.2, 16.1, 15.8 | | |
| kB per first lookup | 37.8, 38.4, 38.6 | 37.2, 37.6, 38.3 | | |
| p99 of a write, ms | 4,608, 4,563, 4,385 | **4,892, 4,990, 4,844** | | |
| CPU ms per lookup | 22.07, 19.33, 19.45 | 18.36, 19.64, 17.75 | | |
| Cores of the peers | 6.21, 5.30, 5.42 | 4.97, 5.40, 4.80 | | |
| Cores of the seekers | 2.37, 2.20, 2.14 | 2.17, 2.23, 2.09 | | |
| Cores of the authorities | 0.29, 0.26, 0.26 | 0.24, 0.25, 0.23 | | |
| Busiest honest peer's egress, Mbit/s | 1.13, 1.18, 1.02 | 0.98, 1.20, 1.45 | | |
| Attackers in samples, % (population: 20.07) | 20.05, 20.05, 20.11 | 20.05, 20.07, 20.09 | | |
| Steal time, % | 2.30, 0.03, 0.21 | 0.05, 0.05, 0.04 | | |

Percentiles come from histogram buckets that are 1% wide, so equal values repeat.

Three figures, in bold, are worse in every run: the hot topic's median by 4 ms, its bytes by 6%, and the p99 of a write by 7%. We did not isolate their causes.
The wait for probes, below, accounts for 2.4 ms of a typical hot lookup.

**These runs show no clear gain in CPU time.** The medians differ by 6%, but the ranges overlap, and the first run of cdaa3aa had steal time.
This processor cannot run the [vector kernel](signature-checks.md).

## Where the time goes in 05f04af

Mean ms per [phase](../docs/tracing.md), of a typical lookup / of the slowest 1%. Each value is the mean of the three runs.

| Phase | Hot topic | Small topics | First-time seekers |
|---|---|---|---|
| Header | 0 / 0 | 0 / 0 | 42 / **134** |
| Clock check | 0 / 0 | 0 / 0 | 37 / 3 |
| Pin: calls that gave nothing | 0 / 5 | 0 / **35** | 3 / 11 |
| Pin: round trip | 46 / 57 | 47 / 51 | 43 / 78 |
| Pin: transfer | 0 / 1 | 1 / 7 | 1 / 3 |
| Probes | 2 / 10 | 0 / 1 | 39 / 59 |
| Fetch: calls that gave nothing | 0 / **64** | 0 / **28** | 1 / 42 |
| Fetch: round trip | 49 / 59 | 46 / 50 | 45 / 66 |
| Fetch: transfer | 3 / 8 | 0 / 2 | 4 / 12 |
| Verification | 3 / 4 | 2 / 2 | 4 / 4 |
| Late start and other | 1 / 1 | 1 / 1 | 1 / 1 |
| Total | 105 / 207 | 97 / 176 | 220 / 413 |
| Limit, p50 / p99 | 91 / 132 | 88 / 126 | 186 / 243 |
| Calls | 3.6 / 6.5 | 3.3 / 5.0 | 6.1 / 8.4 |

| % of all lookups / of the slowest 1%, range of the runs | Hot topic | Small topics | First-time seekers |
|---|---|---|---|
| Pinned at a server over 95 ms away | 0 / 1 | 0 / 1 to 2 | 0 to 1 / 7 to 31 |
| Hedged or repeated the pin | 3 to 4 / 10 to 15 | 3 to 4 / 53 to 59 | 9 to 11 / 24 to 32 |
| Fetched from a server over 95 ms away | 0 / 0 to 1 | 0 / 1 to 2 | 0 / 0 to 3 |
| Hedged or repeated the fetch | 2 to 3 / 79 to 86 | 3 to 4 / 39 to 54 | 5 to 6 / 34 to 53 |

| p99 by the seeker's region, median of the runs, ms | Asia | Europe | North America | Oceania | South America |
|---|---|---|---|---|---|
| Hot topic | 222 | 152 | 193 | 153 | 171 |
| Small topics | 156 | 149 | 158 | 144 | 164 |
| First-time seekers | 440 | 250 | 299 | 343 | 281 |

Returning seekers no longer use distant servers. Their tail is one call that gave nothing, which costs about one more regional round trip.
The slowest first lookups wait for a distant authority: Asia has none, and its nearest is 130 ms away.

## Four regions on 20 Mbit/s uplinks

`scenarios/regions.json` has 1,000 peers, 100 lookups/s and an epoch change. The builds ran side by side on 16 cores each of a machine of the same type,
and swapped cores between the three runs. Steal time was 0.19, 0.05 and 0.04%. Every run completed all 8,770 lookups without a violation.

| Three runs | cdaa3aa | 05f04af |
|---|---|---|
| p99 of the hot topic, ms | 103, 115, 104 | **110, 116, 128** |
| p99 of small topics | 156, 152, 161 | 136, 145, 142 |
| p99 of first-time seekers, from about 450 lookups | 333, 273, 276 | 231, 250, 199 |
| p50 of the hot topic | 60, 60, 59 | **61, 61, 61** |
| p50 of small topics | 73, 73, 73 | 60, 60, 60 |
| p50 of first-time seekers | 137, 140, 136 | 128, 128, 130 |
| CPU ms per lookup | 47.5, 50.1, 44.0 | 45.8, 43.2, 43.2 |
| Busiest honest peer's egress, Mbit/s | 0.59, 0.60, 0.53 | 0.62, 0.54, 0.96 |

The hot topic's p99 is worse in each pair, by 1 to 24 ms. We did not find out why.

## The three CPU changes, each alone

Five builds ran side by side, on 6 cores each of that machine: cdaa3aa, cdaa3aa with one change each, and 05f04af. The cores rotated between the three runs.
The scenario was `compare-saturation.json` at a third of its size, without liars and churn, whose seats vary the cost more than these changes do:

```sh
jq 'del(.liars, .churn, .saturate) | .peer_count = 333 | .parameters.cohort_size = 53 | .rate_scale = 0.333
  | .timing = {join: "5s", registration: "10s", settle: "20s", warmup: "10s", duration: "40s"}' scenarios/compare-saturation.json > small.json
taskset -c 0-5 cohortnet-bench run small.json --peer-processes 8 --output out
```

Steal time was 0.80, 0.05 and 0.05%. Every run completed all 13,353 lookups without a violation. Compare values within one run: the runs differ by up to 10%.

| Build | CPU ms per lookup | Against cdaa3aa in the same run, % |
|---|---|---|
| cdaa3aa | 8.00, 7.72, 7.27 | |
| with 995d2cf: [lazy manifest checks](certificate-cost.md); this processor cannot run its [vector kernel](signature-checks.md) | 7.90, 7.69, 7.22 | -1.3, -0.4, -0.7 |
| with 9bcf66e: [tree layout](tree-layout.md) and the fixed certificate codec | 7.66, 7.73, 7.09 | -4.3, +0.1, -2.5 |
| with ac498ed: [timer slack](request-path.md) | 7.18, 7.03, 6.80 | -10.3, -8.9, -6.5 |
| 05f04af: all three, and every other change | 7.54, 7.23, 6.93 | -5.8, -6.3, -4.7 |

**Only the timer slack has a clear gain of its own here.** 05f04af costs 2 to 5% more than the timer slack alone, so its other changes, the tracing included, use up part of that gain.

## What this does not show

One machine has no steal time or CPU pressure to speak of, and its hot topic has 2,000 providers. On 100 machines with 40,000 peers,
the same links gave cdaa3aa a p99 of 367, 585 and 882 ms, which is 1.3 to 1.7 times the figures here.
