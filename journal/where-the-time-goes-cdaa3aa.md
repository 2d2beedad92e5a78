# Where the time goes in the third release (cdaa3aa)

Two single runs on AMD EPYC virtual machines of 4 cores (8 with an authority), with a 1,500-byte MTU. Tunnels take part of those cores, and the median machine lost 11 to 14% of its time to its host.
The scenarios emulate five regions, home links, 20% liars and 15% hourly churn. The checker found no violation in 7.8 million lookups, and attackers got their share within 0.01 points.
A temporary patch traced every fifth lookup. One machine cannot hold these sizes, so the questions were: why are lookups slow at full size,
what do callers get in an outage, and what breaks first when the topic grows?

## The main job

scenarios/meshwork-outage.json from 80 to 235 s: 100 machines, 40,000 peers and 5,000 lookups/s. All lookups were complete.
The limit is two regional round trips with jitter, the seeker's downlink and 3 ms of verification. A first lookup also needs two authorities; its figures come from a model of the scenario's links.

| ms | Hot topic | Small topics | First-time seekers |
|---|---|---|---|
| Limit, p50 / p99 | 91 / 132 | 88 / 126 | 186 / 243 |
| Measured, p50 / p90 / p99 | 125 / 197 / **367** | 173 / 333 / **585** | 447 / 633 / **882** |
| p99 over the limit | 2.8 | 4.6 | 3.6 |
| kB per lookup | 42 | 35 | 60 |

Mean ms per phase, of a typical lookup / of the slowest 1%:

| Phase | Hot topic | Small topics | First-time seekers |
|---|---|---|---|
| Waiting for an authority's header | 0 / 0 | 0 / 0 | 172 / 242 |
| Pin: calls that gave nothing | 1 / 24 | 38 / 242 | 10 / 18 |
| Pin: round trip and transfer | 53 / 115 | 63 / 266 | 75 / 221 |
| Waiting for probes | 0 / 1 | 1 / 13 | 8 / 10 |
| Fetch: calls that gave nothing | 0 / 112 | 2 / 12 | 10 / 194 |
| Fetch: round trip and transfer | 66 / 177 | 50 / 135 | 77 / 161 |
| Verification and a late start, CPU waits included | 5 / 51 | 4 / 37 | 6 / 18 |
| Not attributed: clock, repeated requests, scheduler | 1 / 39 | 16 / 32 | 88 / 237 |
| Total | 125 / 520 | 174 / 736 | 446 / 1,102 |

**Lookups mostly wait for distant or useless servers.** Of the slowest hot lookups, 68% fetched from a server over 95 ms away, and 52% hedged their fetch.
Of all lookups of small topics, 35% lost a first pin call, and 27% pinned far away.

| Per machine | Median | 90% | Last |
|---|---|---|---|
| p99 of its hot lookups, ms | 322 | 434 | 910 |
| Computing in user space, % | 20 | 24 | 30 |
| In the kernel, % | 16 | 19 | 21 |
| Idle, % | 49 | 63 | 73 |
| Stolen by the host, % | 14 | 32 | 50 |
| Some task waits for a CPU, % | 22 | 39 | 60 |
| Some task waits for the disk, % | 5 | 10 | 23 |
| Sent, Mbit/s | 23 | 32 | 44 |

**The last machines were the slower ones.** The hot p99 was 301 ms on the quarter with the least steal time, and 534 ms on the tenth with the most.

**CPU: 22.8 ms per lookup, against a calculated floor of about 4** (2.3 for a lookup's pairing, signatures, hashes and datagrams; 1.4 for rounds and renewals).
Peers used 73 cores, seekers 40 and authorities 2. Before the first lookup, peers already used 45 to 62. Each 1,000 idle peers take 0.2 to 0.3 cores.
In profiles of eight machines, seekers spent 23% on the certificate, 18% on record signatures, 13% in the scheduler and 12% in system calls. Peers spent 28% as members, 13% in system calls and 9% each on garbage collection and scheduling.
A returning seeker grew from 110 to 250 kB in four minutes, and to 1.1 MB during the outages.

## Outages

The same run continued. *Usable* means at least 90% of the requested providers.

| Fault | Hot topic | Small topics | With `allow_partial` |
|---|---|---|---|
| One region of five cut off for 60 s | **0% complete**; back 9 s after the heal | 75% complete | hot: 92 to 97% usable, in **2.6 s** |
| 40% of the peers lost for good | 0% until the run ended, 400 s later | 0% | hot: usable for 240 s, then **never**. Small: about half. 2.5 to 4.5 s each |

One stalled cohort refuses the whole hot topic. After the loss, the roster took 140 s to shrink, and cohorts were then redrawn only in their usual turn. No write was saved, and the peers' CPU time doubled.

## Four times the topic

scenarios/meshwork-4x.json: 180 machines and 140,000 peers. The hot topic grew from 30,000 to 120,000 providers in 300 s. Of the writes, 99.95% were saved, in a p99 of 7.7 s.

| Phase | Hot lookups complete | p50 / p99, ms | kB |
|---|---|---|---|
| Growing, with 16 shards | 100% | 130 / 350 to 800 | 42 |
| **Splitting into 64 shards, for 60 s** | **57 to 63%** | about 4,000 / infinite | 130 |
| 120,000 providers, steady | 99.6%: one 20 s window was 2.3% stale | 138 / 390 to 500 in the others | 54 |
| **13,000 hot lookups/s offered** | **6,800 to 8,800 per second**; small topics fall to 89% | | 48 |

The median machine was never over 70% busy. At 120,000 providers, peers used 180 cores and 410 GiB.

## One machine

scenarios/five-regions.json on 32 quiet cores, three runs, all complete: p99 of 199 to 213 ms for the hot topic, 372 to 379 for small topics, and 643 to 675 for first-time seekers. A lookup cost 19.7 to 21.3 ms of CPU time.
