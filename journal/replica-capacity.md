# Running replicas that got no seekers

## Problem

`scenarios/meshwork-half.json` failed on 120 machines. Before the machines ran out of CPU time, 2,000 lookups/s of a topic with 125,000 providers were only 89 to 98% complete for 50 s,
and 3,300/s were 94% complete, although about 1,100 replicas ran. We read each peer's bytes on seven machines, which had about 70 of those replicas.

| Replicas, identified by their traffic | Mbit/s sent from -40 to +20 s, of a budget of 4.25 |
|---|---|
| About 23 that ran before the load | mostly 2.5 to 4.2 |
| About 45 that the load started | mostly 0.1 to 0.6 |

The replicas sufficed, but the seekers stayed on the first 80 of each region. Those are also the tree's parents: a replica's updates took 0.35 to 0.4 Mbit/s, so four children take a third of a budget.

The workload differed from earlier ones in two ways. It has 118,750 returning seekers, so **every lookup of its warm-up is a first one**, of 74 to 100 kB. And the lookups of the next 30 s are second ones,
whose seekers know only the replicas of a minute earlier. Four of the 23 replicas also downloaded their stripe again at -60 s, because the reserve's five minutes had just ended.

The estimate was not the cause. It assumes 41 kB per lookup against 48 measured, and by design stays at twice the direct replicas, 384 per region, up to about 7,500 lookups/s.

## Causes

1. **First lookups erased the replica count.** Each sends several probes and a pin with the claim 0, so the median claim was 0. Servers then knew only the prefix that they had activated themselves,
   capped the reports' weights too low, and told the authorities too.
2. **A new replica knew of few others.** It gets few reports, so its lower bound calls for no activation. Its seekers were referred to the first replicas and reported only there, which kept its estimate low.
3. **An authority introduced only surveyed replicas,** 12 to 70 of a region, at any rate of first lookups.
4. **Surveys waited in one queue.** Each takes a second or more, and the run had 12 to 15 split topics. By calculation, the hot one was surveyed every 15 to 20 s instead of every 3.
5. **A returning seeker tried all of its measured replicas before a new referral,** although they are equally old and so equally busy.

## Each change

`TestMeasureRamp -ramp.rate 260 -ramp.warmup 30 -ramp.duration 30` loads one region in virtual time, with half of the replicas, half of their budget, and starts that take 10 s. 192 replicas run from -20 s.
The first lookups end at 0 s. Each row is one run, and includes those above it.

| Change | Median referred count at -10 s | kbit/s at -10 s, indexes 0-15 / 64-127 / 128-191 | p99 at 0 / 10 / 20 s, ms |
|---|---|---|---|
| None, with surveys every 17 s | | 1,144 / 425 / 358 | 1,184 / 200 / 440 |
| Surveys by demand, and the whole prefix for a crowd (3, 4) | | 1,260 / 310 / 227 | |
| New referrals for a busy stripe (5) | 73 | 1,001 / 566 / 160 | 456 / 208 / 304 |
| The claim 0 is ignored (1) | 177 | 749 / 595 / 329 | 400 |
| A replica refers to its predecessors (2) | 185 | 780 / 521 / 392 | 376 / 168 / 304 |

The second row gained nothing by itself, because the surveyed count was too low until the last two. Its bound on the load per introduced replica is calculated, not measured.

**The refusals were not reproduced, only the skew.** Every window was at least 99.88% complete before the changes too. Here CPU time is free, the topic has 8,400 records, and a lookup is about 40% smaller.
The last window offers each replica the same share of its budget as 7,500 lookups/s do on machines.

| Tried | Result |
|---|---|
| After a growth, fetch from a new referral whenever the pin's server is busy | Indexes 64-127 went from 154 to 169 kbit/s at 0 s, and the p99 stayed at 376 ms. Removed |
| Starting with only the base replicas | p50 / p99 of the first window were 752 / 2,760 ms, against 280 / 1,872 with the reserve |
| Referrals without the parents | Not built: reports go to the referrals, so the parents would see no load |

## Review

A liar kept the last of 160 candidates running, and feigned 100 introduction requests per second for 25 s. In each of 10 runs, none of 40,000 introduced servers was beyond the reserve of 80,
all 50 first lookups were complete, and no further replica started.

That replica does report 159 replicas, of which 79 are idle. A seeker reaches it only through a liar, who could send the same referrals itself. We did not measure how far such seekers' claims then spread.
By the code, feigned requests can also make an authority introduce the unsurveyed replicas of a prefix, and delay the surveys of topics with fewer requests.

## Not solved

- The first 15 s of a jump from no load have only the reserve, and a p99 of 1.4 to 2.1 s.
- Returning seekers leave a replica only once it is busy. At 0 s, the first 32 replicas still send 1,500 kbit/s of 1,870, and the later ones 150.
- Busy stripes are fetched in series, so those lookups take three round trips.
