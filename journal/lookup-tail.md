# The slowest lookups of returning seekers

## Problem

In `five-regions.json` the p99 was 210 ms for the hot topic and 375 ms for small topics, against limits of 132 and 126. With 100 machines and 16 cohorts
it was 367 and 585 ms, and 35% of the small topics' lookups lost their first pin call.

## Method

```sh
go test -tags long -v -run TestTailOfReturningSeekers ./internal/node/read/seeker   # flags: -tail.cohorts, -tail.liars, -tail.links, -tail.version
```

Real seekers, read servers, transport and liars run in virtual time, on the scenario's links. Cohorts of 160 rotate in turn, and certificates are scripted.
1,000 seekers look up every 40 s, and 4,000 lookups are measured. Computing is free, so steal time does not matter and the figures are a few milliseconds too good.
Before any change the harness gave 203 and 367 ms. With 16 cohorts it gave 576 ms for small topics, of which 34% hedged their pin.

Each cell is one run. **Differences below 20 ms are noise**: two runs of the same code for the hot topic gave 183 and 203 ms.

## Why small topics lost their first pin call

Rotations. A cohort lasts 300 s, and a seeker hears of a new one only when it needs it. That happens in 40/300 of the lookups if the header is current, and more
often with many cohorts, because the header is then several lookups old. Such a seeker first asks a server of another topic for referrals, then probes them, then pins and fetches: four round trips.
The share of hedged pins was 18% with 4 cohorts and 34% with 16. With neighbors it is 3 to 6%, which liars and loss explain. Coordinators play no part: referrals omit them.

## Changes

Each row includes the earlier ones, and has p99 in ms, kB and datagrams per lookup. From the fifth row on, the set of liars is another one.

| Change | Hot topic | Small topics |
|---|---|---|
| Without the engine's changes of f99ada6 | 214, 31.0, 33 | 349, 13.4, 38 |
| With them. Nothing used `OvertakesCalls` yet, so the gain is within the noise | 203, 31.3, 33 | 367, 13.4, 38 |
| Near means 65 ms; probes run until a near server answers; it overtakes distant calls | 227, 26.8, 27 | 300, 9.3, 30 |
| Redundant calls from 45 ms again | 194, 30.8, 32 | 286, 12.7, 34 |
| [Version confirmation](version-confirmation.md) | 251, 31.1, 38 | |
| Five near replicas instead of three | 209, 31.6, 40 | |
| [Triple hedges](hedges.md) | 183, 32.3, 40 | 261, 12.8, 37 |
| Neighbors | 203, 32.6, 40 | 161, 10.7, 21 |

| Other conditions, before and after | Hot topic | Small topics |
|---|---|---|
| 16 cohorts | | 576, 17.3, 48 and 173, 14.3, 39 |
| The links of `regions.json` (1,200 lookups) | 93 and 93 | 215 and 111 |
| 80 ms everywhere (1,200 lookups) | 243 and 269 | 267 and 243 |
| 2 ms everywhere (1,200 lookups; hot: the same liars, without and with confirmation) | 21 and 21 | 23 and 21 |

A first lookup of a small topic, with its preparation, rose from 72 to 101 datagrams with 4 cohorts, and from 75 to 178 with 16.
The datagrams above are the seekers' own, and omit the probes of servers.

On real processes, `five-regions.json` was scaled down to 800 peers, 48 seats, 75 lookups/s and 85 s. Each build ran once on four cores of a busy machine, and all lookups were complete.
The newer build also has the replica tree, the new first lookups and the faster signatures.

| | Steal time | p99, ms: hot | small | first-time | kB | CPU ms per lookup |
|---|---|---|---|---|---|---|
| cdaa3aa | 2% | 270 | 486 | 746 | 20.5 | 37.6 |
| With these changes | 0% | 201 | 169 | 449 | 19.2 | 25.2 |

After 24 lookups of small topics with 16 cohorts, a heap profile attributed 103 kB to each seeker. The descriptors that a seeker fetches in an outage still remain until their cohorts end.

## Neighbors

| Option | Result |
|---|---|
| The seeker probes 16 to 24 members of every new cohort | not built: about 70 more datagrams per lookup with 16 cohorts |
| It downloads each header in the background | not built: 10 kB more per lookup with 16 cohorts |
| A near server probes for all of its seekers and names four; the seeker checks those | chosen |

[near-servers.md](near-servers.md) rejected servers' referrals to their neighbors, because they keep a seeker with a distant server in that server's region.
We ran into the same fault again. With 16 cohorts:

| Variant | p99, ms |
|---|---|
| First version | 404 |
| Neighbors' round trips no longer count as samples of the network. They had made it look uniform, which stopped all probes | 351 |
| Only servers that the seeker has measured as near are asked or used | 173 |

Two more faults appeared only when the test ran 200 times. A fixed timer could fire just before a rotation, and the least interval then delayed the refresh beyond it.
And the wider limit for "near" had also made networks with a few distant servers look uniform.

A ballot that timed out first counted as a failure of its server. After an outage the seeker had then lost its three best replicas, and its next lookup took 1.6 times the datagrams.

## The slowest 1% of the hot topic

We logged every call of the 70 slowest lookups and read about 45 of them. In half, a seeker in Asia had sent its only fetch to a server that then withheld or forged the records.
Races exist for that case, but the sample's estimate was 25.8 kB, just above their limit of 24 kB. The response has 18 kB.
The others waited for distant ballots, for replicas that had left the pool, or for an uplink of 2 Mbit/s.

Each row is one change by itself. Runs differ by their unseeded randomness, and share the set of liars. The count above 185 ms, of 4,000 lookups, is steadier than the p99.

| Change | p99, ms | Above 185 ms | kB | Datagrams |
|---|---|---|---|---|
| None, three runs | 195, 195, 197 | 60, 51, 51 | 32.3 | 40 |
| Penalize replicas that list no version. Rejected as noise | 192, 198 | 47, 47 | 32.5 | 41 |
| Race up to 28 kB, one run | 176 | 28 | 40.5 | 47 |
| Race up to 24 kB per 45 ms of round trip, at most 32 kB. Chosen | 177, 175 | 29, 23 | 38.4 | 45 |

The gain costs 19% more bytes, but only of servers that report themselves idle. Busy replicas and the samples of a topic with 30,000 providers get no race, and so no gain.
It was not measured on real processes.

## What stands in the way

Asia's round trip is 57 ms. There, one failed call, one missing ballot or one server with a 2 Mbit/s uplink makes a lookup take 180 to 220 ms, and together those are about 1% of all lookups.
Without a race, the p99 of the hot topic therefore moves between 183 and 203 ms. In the slower run, 15% of the slowest 2% used a distant server: their seekers had run out of near ones.

Regional replica lists and shared servers for small topics must provide:

| Requirement | Evidence |
|---|---|
| At least five working near servers per stripe, before the first lookup needs them | three gave 251 ms, and five 209. A sample of 24 has fewer than three near ones in 11% of cases |
| Servers that outlast rotations, or a notice before each | 367 against 161 ms. They would replace `neighbors.go` and its background traffic |
| Lists that a liar cannot fill with accomplices | confirmation counts addresses from unverified referrals |
| A first round that every stripe answers | `versionTally` covers one group of interchangeable servers; keep one per stripe, and pin when each has a holder |
| No host with an uplink below the budget | a 2 Mbit/s server adds 70 ms to its first fetch, and reports its limit only later |

## What failed earlier

| Attempt, in a harness that was discarded | Result |
|---|---|
| Exempt only servers that call themselves slow from the link estimate | no gain: servers report that late, and liars never |
| A limit for "near" that grows with the nearest round trip | no gain |
