# A tree of replicas, drawn from all pools

## Problem

A hot topic stopped at the capacity of one pool, and a larger pool made it worse. We reproduced that with the real read path in virtual time:
`meshwork-hot` with a sixteenth of its seats, pools and lookups, but all 30,000 records, its capped links, five regions and 20% liars.
The load rises from 187 to 1,125 lookups/s within 5 s (`TestSurgeIsAbsorbedWithAnyPoolSize`). One run each:

| Design | Complete lookups/s | Busiest member |
|---|---|---|
| Feeders, default pool | stays at 612 to 700 | |
| Feeders, largest pool | 631 to 993, without recovery | 4.5 to 5 Mbit/s |
| Tree, default pool | 445, 568, 628, 919, 1,119 in successive 5 s windows, then all. The p99 is 196 to 264 ms, through an epoch change | 2.8 Mbit/s |

The message counts showed the cause. A feeder that was busy with seekers served its children last. They timed out and polled the members, which then sent
38 to 77 MB/s of deltas and downloads, while all feeders together delivered 17 bundles/s. A download that outlasted its version started again.

## Design

[spec/replicas.md](../spec/replicas.md) has the rules. The figures up to [The port](#the-port) are from commit cff6254 and its predecessors.

| Choice | Reason |
|---|---|
| The candidates continue into the other cohorts' pools | Capacity grows with the roster, up to all pools together. No format changes, and descriptors keep their size |
| Eight possible parents, and four children on average | With 20% liars, all eight lie with probability 3e-6. 4,096 replicas need four levels |
| One update per child and slot precedes lookups | A parent's cost is bounded, and seekers cannot make its subtree stale |
| New replicas download from each other | The start time hardly depends on their number, and running replicas give only a paced share |

## Capacity against the roster

`TestCapacityGrowsWithRoster`, with a twentieth of the bandwidth budget. One run each:

| Roster | Pool size | Complete lookups/s |
|---|---|---|
| 250 | 128 | 318 |
| 1,000 | 128 | 1,169 |
| 2,000 | 1,024 | 2,292 |
| 8,000 | 1,024 | not reached: 1,830 when the run was stopped, 45 s into the ramp, with 1,563 replicas ready |

Beyond the first pool, only about 20 replicas per second started at that budget. Each needs the descriptors of all earlier pools, and the members received over
10,000 resolver requests per second. Descriptors at first displaced the deltas, and the 95th percentile of the replicas' age rose to 8.5 s. Limiting a descriptor to a quarter of its server's
bandwidth kept that at 3 s, but slowed the growth further. Descriptors should probably travel down the tree.

With a sixteenth of the base and surge replicas, the first two rows are 305 and 692, and `TestReplicasStayCurrentThroughGrowth` refuses a few lookups.

## Whole topics against stripes

[replica-stripes.patch](replica-stripes.patch), which applies to a predecessor of cff6254, lets each replica hold a subset of the shards. Same model, one run each:

| | Whole topic | Stripes |
|---|---|---|
| 224 new replicas: time until 95% serve | 20 s | 13 s |
| CPU time of that start | 93 s | 23 s |
| Complete lookups/s in the first windows of the surge | 445 to 568 | 139 to 229 |
| p99 after the surge | 196 to 264 ms | 233 to 393 ms |
| p99 at constant load | 211 to 237 ms | 198 to 252 ms |
| Bytes per lookup, and per first lookup | 28.2, 74 kB | 31.3, 87 kB |
| CPU time per lookup, and per first lookup, without signatures | 3.7, 8.6 ms | 6.1, 13.4 ms |
| Capacity queries of a first lookup | 19 | 75 |

Stripes start sooner. But a lookup needs a near, idle server for every stripe, so a partial overload fails nearly all lookups, and both designs completed
all lookups from the same window. Whole topics are cheaper for as long as the load lasts, so they ship.

## What failed

Most of these appeared only on real sockets, where the machines were short of CPU time.

| Failure | Remedy |
|---|---|
| After one late round, every child polled the members | A child uses a member's snapshot only if its parents still lack it a moment later |
| Seekers returned to the saturated servers that they knew to be near | A busy server ranks as a slow one, and growth starts a new measurement |
| One false replica count spread through seekers and servers, and activated 930 replicas instead of 560 | A server takes the median of nine claims, and repeats it only as far as its own estimate supports it |
| At full size, stale offers sent all seekers to the root cohort: 108,000 pin requests/s kept its rounds late. Hot lookups were 23 to 44% complete for a minute | A seeker of a hot topic turns to the members only with a probability that falls with the replica count |
| With that rule, stale replicas that claimed a large count could refuse a seeker most lookups indefinitely | The rule ends at most 90 s after a refusal. No run on real sockets includes this change |
| Each overloaded fetch asked a member for new referrals, which named only the first pool | The seeker keeps its replicas |
| The large deltas of a growing unsplit topic all came from its one cohort: the first 5 s of `burst-splitting` had a p99 of 2,571 ms | The replicas that may ask members are proportional to the shard count: 1,681 ms |
| After an epoch change, a seeker took the first member that answered | It waits briefly for a near one: p99 448 ms before, 391 ms after, in the model |

## The port

Commit cff6254 was never released. Its tree was moved onto the successor of cdaa3aa, whose follower had meanwhile learned to resume downloads, to discard
versions from the future and to refresh its header. [replica-start.md](replica-start.md) has the changes to the start of a surge.

### Upgrades

No message changed its format, so we asked of each new meaning what an old peer does with it.

| New meaning | With an old peer | Decision |
|---|---|---|
| A paced download | It sends the whole shard in plain pages | no gate |
| A parent holds a request for 3.5 s, and is another peer than the old feeder | An old parent answers without a snapshot after 0.9 s, and the child asks the next. Both topologies point to lower indexes, so there is no cycle | no gate; the feeders are deleted |
| A delta from a guessed base | An old child rejects the whole bundle and bans the parent | version 4 |
| An activation fails until the replica runs | An old recipient confirms at once, so seekers would be sent to replicas that are still downloading | version 4; before it, the timer of cdaa3aa |
| Candidates from other pools | An old peer there ignores the topic | version 4 |
| Members prefer only six replicas per seat | Old feeders are spread over the whole pool | version 4 |

We ran 240 peers in 24 processes under version 3, with two cohorts of 32 seats, 10% liars, 64 base replicas and 150 lookups/s. Every 3.2 s a random process was killed
and restarted as the other release, until about two thirds had changed. On four cores of a busy machine, one run each:

| Seekers, authorities and the first peers | Restarted peers | Complete lookups | Violations |
|---|---|---|---|
| cdaa3aa | the port | all 15,753 | 0 |
| the port | cdaa3aa | all 15,753 | 0 |

`TestSwitchToVersion4UnderLoadAddsTheOtherPools` covers the activation in virtual time. Its first form offered 24 lookups/s from four regions to 12 replicas with a tenth of the budget.
Up to 6% of those were refused before the switch. At 20 in one region, 6 of 47 runs still refused up to three lookups, 8 to 14 s after the load had begun on six base replicas.
Nearly all refused lookups had last asked a base replica, but that is not the whole cause: the first form failed 8 of 10 runs, and still 7 of 10 with retries that
prefer the hinted replicas. The load now rises in steps to 17.

### Liars

Reading the ported code as an attacker showed five costs without a bound. We did not run the third and fifth against cff6254.

| A liar | Effect in cff6254 | Remedy | Test |
|---|---|---|---|
| as a parent, answers in time with the oldest acceptable snapshot | its subtree turns stale, until a race in one slot of eight | change the parent, and poll a member. Polling in every second slot still reached 8.5 s in one of two runs | `TestParentsThatPassOnOldSnapshotsCauseBoundedLag` |
| as a child, asks for four pages of each shard from an empty base | all of them are outside its share as a host | at most twice the parent's own delta. A quota of half the bandwidth alone left 3.8 of 4 lookups/s complete | `TestGreedyChildrenStarveNeitherReplicasNorSeekers` |
| keeps every server's share for downloads in use | no replica starts | after 10 s, download within the host's own share | `TestReplicasStartWhileAllSharesForDownloadsAreInUse` |
| floods a server with high claims and weights | it stops activating, and refers seekers to all 16,000 candidates | claims count up to twice the confirmed replicas | `TestFloodOfFalseClaimsNeitherStopsActivationsNorOutnumbersRunningReplicas` |
| floods a replica with claims of 0 | the median excludes it, and it stops | any one claim keeps it running | `TestFloodOfLowClaimsStopsNoReplica` |

cff6254 also admitted every request for a bundle in the class of writes, before its handler could tell a child from a stranger. It now has the class of replication.

A second review found four more. The figures are from virtual time, one or two runs each, and the tests are in `server/hostile_test.go`.

| A liar | Effect | Remedy |
|---|---|---|
| sends many requests that the server holds | Its share as a host is checked on arrival, so all were answered at once. With 20 per slot from one host, at a tenth of the budget, the members got 131 to 145 polls instead of 96, and 7.3 to 7.5 of 8 lookups/s completed | one held request per host, or per child and shard: 96 polls, and all lookups |
| as a parent, claims that the deltas exceed a bundle | It kept its children. 20% liars doubled the deltas from the members, and four lying roots of eight got 86% of the requests | the child compares the claim with its own deltas: 16% |
| polls a busy replica for other topics, and then claims a count of 1 | The polls evicted the candidate list that refuted the claim, and the replica stopped | compare the claim with the follower's own index |
| names unknown bases in a request for a bundle | 2 to 6 ms of CPU time with 256 shards, on a busy machine, and charged as 0.5 | look only at the shard's own index: 0.02 to 0.04 ms |

**Feigned demand remains unbounded in time.** Nothing authenticates an activation, as in cdaa3aa, and it can now reach every pool. `server/known_issues_test.go` shows two effects:

- A peer follows at most four topics on request. Four activations per 10 s, for topics that are not empty, keep it from replicating a hot one. Base replicas are unaffected.
- Three activations start a replica, and one per 50 s keeps it. If its parents were not activated, it follows the members: 120 such replicas sent them 198 requests per slot, and a whole tree of 168 sent 15.
  Beyond the direct replicas, a busy member serves those in the class of lookups.

Children that activate their parents would end the second effect, but would bypass the filter for single claims, and could restart parents while the tree shrinks. That was not built.

### Real processes

`compare-saturation.json --set saturate=false --set rate_scale=3`, alternating on 32 cores of a separate machine. The port's commit also has version confirmation and lookup traces.

| | cdaa3aa | The port |
|---|---|---|
| Incomplete of 90,114 lookups, with the warm-up | 0, 0, 0 | 0, 0, 0 |
| p99 of the hot topic, ms | 41, 50, 36 | 454, 43, 63 |
| p99 of the first 5 s after the warm-up, ms | 45, 1,019, 37 | 1,035, 62, 64 |
| p99 of the later 5 s windows, ms | 32 to 39 | 31 to 69 |
| CPU ms per lookup | 6.2, 6.2, 5.7 | 6.4, 6.0, 6.7 |
| Steal time, % | 0.4, 0.6, 0.1 | 0.3, 0.1, 2.5 |

cff6254 had about 1,400 incomplete lookups in each warm-up. They are gone, but we did not isolate their cause: the port also lacks that commit's introductions and its transport.
One run of each build has a tail of 1 s just after the warm-up. That is the interval of the retry budget, which makes it the suspect; we did not trace it.

`meshwork-hot` with a sixty-fourth of its lookups, 400 peers, 470 providers and pools of 16 completed all 15,968 lookups on four busy cores, in one run. The hot p99 peaked at 808 ms just after the jump,
and was 226 ms at the end. The busiest honest peer sent 3.6 Mbit/s. So few records hardly test the downloads, and the full scenario has not run.
