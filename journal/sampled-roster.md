# Sampling the roster

## Problem

Every peer checked in with every authority each minute, and stayed in the ledger for up to four hours after it left. 200,000 peers took 1.3 cores of each authority, and admission stopped at 983,040 keys,
which about 650,000 peers reach. Idle keys then kept providers out. [spec/roster-sample.md](../spec/roster-sample.md) has the rules.

## Options

Liars that never leave gain 0.16 points for each 4 minutes that a newcomer waits, so a limit of 0.3 points allows 7.5 minutes. These figures are calculated.

| Option | Result |
|---|---|
| An hourly sample | 1.4 points |
| An hourly sample, and a lottery for each newcomer at the next seed | Few joins, but liars that trade losing addresses for arbitrary new ones collect up to 12 times their share |
| **A sample per epoch** | 0.18 points, and 220 joins per second |
| A second, slow sample for the replica lists | A growing network would wait hours for servers. Instead, holders stay on the roster |
| 32,768 hosts, as first planned | 256 cohorts need 28,000 hosts, and a region's list 4,096. **65,536** also leaves a network of 40,000 servers whole |

## Changes to the design on paper

| On paper | Problem | Built |
|---|---|---|
| The threshold moves 10% per epoch | A network that grows sixteenfold would overflow the ledger for two hours | It falls at once, also after the seed: the lowest hashes remain, and all were seen before it |
| Sampling starts with the reachable hosts | 960,000 peers behind NAT and 40,000 servers would all have stayed in the ledger | It starts with the keys. A probe tells a peer that it is reachable, and the authority keeps nothing |
| A call of its own for tokens | A second path for cookies, addresses and clock readings | A check-in renews the token. The peer always offers its seat, so one that has restarted cannot give it up by mistake |
| Admissions last 15 minutes | Three samples of dead keys, and dead hosts in new lists | The ledger evicts them when a sample starts |
| Tokens in memory | An upgrade that restarts half of the peers within an epoch gives liars a third of the seats | Peers store them |
| Every network samples | With invitations, one key can move to whichever address is selected | Those networks keep a full sample |
| A sample starts after a fixed time | After a pause of the directory, it would hold the fastest hosts | It waits for 98% of the hosts, but only for a second lead, which liars can use up: 0.26 points |

## Measurements

Single runs on three or four cores of a shared Xeon, whose load average exceeded 100. [Later runs with a million peers on sockets](directory-and-kademlia-figures.md) **missed** the target.

**The ledger alone** (`BenchmarkSampledPopulation`): 2,000,000 reachable hosts, 300,000 of them providers. 20% are liars that never leave, and 15% of the others are replaced per hour.

| One simulated day | |
|---|---|
| Refused tickets | 0 |
| Most keys; final snapshot and heap | 639,919; 121 MB and 1.0 GB |
| Candidates for seats; hosts on the final roster | 65,590 on average; 116,270 |
| Liars among the candidates | 20.10% |
| Execution | 96 s per hour, on a core that it shared for a quarter of the run |
| Longest block | 0.5 s in a separate run of one hour. The day's was 21 s, probably while 26 other processes shared its core |

A third of the first hour's time was the sweep of all members every 10 s. It now runs every minute.

**300,000 providers within 420 s,** with 34,000 seat offers and one authority on one core, which verified every proof of possession itself:

| | |
|---|---|
| Authority | 0.83 cores during the join, and 0.65 after it; 1,276 MB for 310,298 keys |
| Per registration, with the check-ins of earlier peers | 1.0 ms and 4 kB |
| Headers | 28, none late |
| Joins | p50 0.77 s. 2,608 of 340,000 did not end, as many as the roster lacked: see below |

Half of the authority's time is the check-in handler, mostly signatures, and a sixth system calls. A first attempt collapsed, because the authority shared three cores equally with 21 processes of peers.

**Four authorities, a twentieth of the target** (50,000 peers, 15,000 providers, a sample of 3,277): all joined within 200 s, with a p99 of 2.7 s. Each authority took 0.25 cores during the join, 0.16 afterwards,
and at most 328 MB. None of 36 headers was late. From the fifth minute on, other tests starved the peers' processes, and 62% of the reconnects did not end, so that part shows nothing about the authorities.

**A probe as a single datagram failed** in both runs. The likely cause is that a busy endpoint drops a one-way message from an address that it has not validated, so its peer took itself for unreachable until its next check-in.
The probe is now a call, and a new peer asks twice. Two later runs with 20,000 and 30,000 peers lost no join, but neither did the single datagram in the second, so the gain is not measured.

**Idle peers** (`scenarios/idle-peers.json`, 3,000 peers), without the work of their 64 seats and of servers, from the profiles:

| One run each | Cores per 1,000 |
|---|---|
| Without a sample | 0.072 |
| One in fifteen selected | 0.060 |
| Also saving the header cache once per sample, not at each poll | 0.054 |

The aim of 0.05 is missed. Check-ins fell from 13% to 4% of the profile, and most of the rest is the polls for headers.

## Open

- An authority of a sampled network cannot count the unreachable hosts, so it no longer warns that too few are reachable.
- Two /64s of one /48 can share a slot, which then has one candidate.
- Each block visits every seat for depleted cohorts: 13% of the ledger's time with 64 cohorts.
