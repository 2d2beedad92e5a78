# Replicas by region

## Problem

The replicas of a topic were a prefix of the cohorts' pools, wherever those hosts were. Four of five referrals were therefore distant, a seeker sent 20 probes to find five near servers,
and a first lookup waited 27 to 39 ms for them. Load in one region started replicas in all. A jump from 3,000 to 18,000 lookups/s left 30 to 40% refused for 20 s, and feigned demand had no bound.
[spec/replicas.md](../spec/replicas.md) and [spec/server-choice.md](../spec/server-choice.md#regions) have the rules that replace this.

## Decisions

| Choice | Alternative, not built | Reason |
|---|---|---|
| A replica's region is that of its slot, and every count is per region | A region in each pin, report and activation | No message of version 3 changes, and one estimator serves a pool and a list. A claim that crosses regions affects only its recipient |
| A server without a replica takes one candidate of each region in turn | One estimate per region at each member | A member cannot tell where a report comes from. It starts only the first 256, and those measure their own regions |
| The regions divide the roots and the direct replicas | A whole set of roots per region | The members' load stays constant. With fewer than eight roots per region, the rest of its first eight follow the nearest roots |
| Spill-over by referral | Forwarding reports to the next region | The seekers that move then report there, so no server needs another region's count |
| A replica that loses its slot serves for 90 s more | Stopping after 12 s | An eighth of the slots changes per epoch. By calculation, 1.7% of the lookups of seekers that return every 40 s would lose a round trip, which is the 99th percentile |
| The reserve stops after 5 minutes without load | A fixed share of the old base replicas per region | An idle region keeps 16 replicas instead of 51 to 103. A new topic still meets its first burst with all of them |
| Authorities survey the replicas, and give most of an introduction to the regions that they are nearest to | Three servers per region | A seeker starts with the first reply, and needs one server and three ballots from it. The datagram keeps its size |
| Requested topics rank by their validated hosts | Activations that parents or members sign | A fifth of those lie too, and real lookups cost an attacker as little as false reports |

## Lookups in virtual time

`TestTailOfReturningSeekers/hot` and `TestTailOfFirstLookups -first.seekers 2000`: five regions, home links, 1,000 peers, 2,000 providers in 16 shards. One run per cell, of 4,000 and 2,000 lookups.
Each cell has p50 / p99 in ms, with the usual liars and then with all liars withholding records. The later rows also have the compact manifest and header proofs, which account for their fewer bytes.

| Step | Returning | kB, datagrams | First-time | kB, datagrams |
|---|---|---|---|---|
| Pools (0ebe22f) | 96 / 187; 96 / 196 | 38.6, 45 | 212 / 373; 213 / 407 | 51.4, 108 |
| Lists, proven pages, and a pin that leaves with the probes | 97 / 148; 97 / 186 | 38.5, 46 | 194 / 347; 202 / 399 | 56.0, 75 |
| Any two of three other replicas confirm a version | 95 / 155 | 29.8, 39 | 192 / 336 | 45.6, 66 |
| A region's centre stands in until its first survey | 95 / 150; 95 / 176 | 29.8, 39 | 190 / 287; 194 / 313 | 46.8, 66 |
| Limit | 91 / 132 | | 186 / 243 | |

The mean wait for probes and ballots fell from 37 to 1 ms in a first lookup, and from 4 to 2 or 3 ms in a later one. Most of the former was not on the critical path: the wait for the second authority rose from 4 to 26 ms.
Half of the slowest first lookups of the third row started in the 2 s before the authorities' first survey, which is what a crowd of new seekers would have met.

A returning lookup takes 3.4 calls, and a first one 7.2. On the four regions of `regions.json`, with 600 seekers, returning ones went from 42 / 106 to 42 / 92 ms.

The slowest returning lookups now repeat their fetch, which costs one regional round trip. Only racing two fetches would remove that, for 25 kB more.

## A jump in load

`TestSurgeIsAbsorbedWithAnyPoolSize/1024`, a thirty-second of `meshwork-hot`: 93, 328 and then 562 lookups/s. One run per row.

| Refused lookups, from the jump | 0 s | 5 s | 10 s | p99 from 10 s; 15 s, ms | Replicas before the jump; at the end |
|---|---|---|---|---|---|
| Pools | 3 | 211 | 95 | infinite; 2,032 | 28; 174 |
| Lists | 132 | 1,041 | 386 | infinite; 2,640 | 22; 144 |
| Lists, a reserve of 3 instead of 1.75, and no rounding before it | 2 | 3 | 0 | 464; 296 | 38; not recorded |
| The same with the compact formats | 0 | 0 | 0 | 528; 256 | 38; 165 |

**Lists alone made the surge worse.** Five small estimates have wider confidence bounds than one, each was rounded down twice, and a seeker no longer knew the idle servers of other regions.
The gain comes from the reserve, not from faster starts: 30,000 records still take 5 to 10 s. Its price at 3,000 lookups/s is, by calculation, 1,600 replicas instead of 940. A jump of more than six times is still partly refused.

At a twentieth of the budget, 250 and 1,000 peers completed 246 and 837 lookups/s, against 318 and 1,169 from all pools. A list holds only half of its region's hosts.

## Feigned demand

| Attack | Remedy |
|---|---|
| Four feigned topics fill a host's limit | A topic whose own list names the host does not count. The others rank by their hosts, and last if they yield no record |
| Replicas whose parents do not run poll the members | They activate their parents. One orphan's activations are ignored as single claims, so only a group starts them. A parent then runs for as long as its children |

The first table of pending requests dropped the one with the fewest hosts. Its test showed that three hosts then fill it, and evict a hot topic before its second claim arrives. It now drops a request of the hosts that have made the most.

Feigned overload for the records refused 3 of 720 fully misled seekers, against 5 of 1,200 [before](false-hints.md). They now need a page of 460 bytes for it instead of the descriptor.

## What failed

- A seeker of a stalled topic drew a random page of the base replicas, but read them from index 0. Half of the seekers found none and asked the members. The first guess, a spent retry budget, was wrong.
- Referrals to one distant region made all round trips look alike, so 2 of 25 seekers never looked for their own.
- `TestSwitchToVersion4UnderLoadMovesToTheLists` passes at 24 lookups/s again, in 11 of 11 runs, with a step at 17 before it. Its cold start under version 3, which [surge-retries.patch](surge-retries.patch) addressed, is unchanged.

**Slow hosts do not decline their slots.** A host below 3 Mbit/s retired if five of eight other replicas reported no slow uplink. But a host learns its uplink only once it has saturated it, so an unmeasured one looks fast.
Where all hosts were slow, up to 3 of 20 declined in 5 of 5 runs, and in 2 of 7 with a comparison every 30 s. The rule was removed; it needs a measurement of the uplink when a host gets its slot. Slow replicas still report their rate, and seekers rank them last.

## Real processes

`five-regions.json` with 600 peers, 40 seats, 400 providers in 16 shards, 65 lookups/s and 70 s, on four cores of a shared machine with under 0.1% steal time. The builds alternated for the first two runs.
The new one has all changes of version 4 up to that day, and its last two runs logged each replica's versions. Every run completed all lookups.

| ms | 0ebe22f | Lists |
|---|---|---|
| Hot topic, p50 | 103, 103 | 101, 100, 98, 99 |
| Hot topic, p99 | 155, 153 | **175, 211**, 146, 145 |
| First-time, p50 | 217, 219 | 199, 201, 203, 199 |
| First-time, p99, of 670 lookups | 350, 343 | 361, 391, 343, 333 |

The new build ran 160 replicas. Its median has won back 2 to 5 ms, and the first lookups' p99 shows no gain at this size.

**In the two bold runs, the replicas of all regions disagreed on versions for 1 and 6 s,** so lookups needed further ballots. Neither logged run had such an interval, and we did not find the cause.
The suspect is two certified manifests in one slot, of which a replica loads only one. In a usual slot, 90% of the replicas had the version 0.2 to 1.0 s after the first, against a settling delay of 0.6 s.

## Not built

Replicas come from the lists of a topic's first stripe, and hold all of its shards. A server's candidates and demand belong to one stripe and region, but pins, reports and activations name only the topic.
Each replica also still downloads the root cohort's descriptor in every epoch.
