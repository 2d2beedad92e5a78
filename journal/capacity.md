# Capacity planning

## Problem

The directory split shards and added cohorts from certified counts of live records, and added cohorts
only at an epoch's end. An overloaded cohort lets leases expire, so its count fell exactly when it
needed relief. In `scenarios/no-cohort-growth.json`, complete results held 118 to 140 of 320 providers.
A count also says nothing of a record's size or of how often it is renewed.

## Decision

The ledger plans from tickets, which it issues itself. A ticket reserves units, and a cohort never gets
more than twice its capacity. Shard reports and their pairings left the ledger.

A ticket carries one number instead of a maximum size and a minimum lease. Its weight is the maximum of
the two ratios, so the most permissive pair for a given weight costs the same as any other.

The layout places shards explicitly. Under the former formula, one more cohort moved a boundary of
every cohort, so all of them would have had to hand over.

`TestCapacityFollowsFastGrowthAndDecline`, in virtual time, with a capacity of 4,096 units:

| arrivals | last ticket is late by | peak units of a cohort | headers | cohorts | header bytes |
|---|---|---|---|---|---|
| 30,000 × 1 unit, one topic, in 60 s | 0 | 4,500 | 2 | 16 to 16 | 3,897 |
| 30,000 × 4 units, one topic, at once | 24.5 s | 8,192 | 4 | 1 to 35 | 8,336 |
| 320 keys × 16 topics × 4 units, in 50 s | 0 | 6,348 | 5 | 1 to 7 | 1,955 |
| 16,000 topics with one 2-byte prefix × 4 units, in 10 s | 13 s | 8,192 | 4 | 16 to 20 | 4,894 |

Each layout returns to its initial size after the tickets expire. On real sockets, no-cohort-growth
was 100% complete in every 10 s window without a violation (one run, busy machine, raised priority).
An earlier run without that priority, at a load average of 150, was 0% complete and saved no write,
although the directory had added the same cohorts. Its peers got 6 cores, about what they need; it was
not diagnosed further.

## What did not work

- **As many cohorts as the roster fills once.** The scenario's 28 peers give 4 cohorts for 20,480 units,
  and its keys need 64 units each. By calculation, the limit of 16 units per key would have refused
  tickets. Hosts may now have two seats on average, and the shared pool is at most three quarters of the
  hard limit of that many cohorts.
- **32-bit range boundaries.** The guess was that topic IDs are hashes, which cost work to choose. A claim
  names any ID. An audit showed 32 keys filling one indivisible range, which deferred a victim topic's
  tickets for good. A boundary is now the shortest prefix that separates two topics.
- **Moving only shards that have units.** A cohort that stays full kept its empty ranges, and deferred
  the first ticket of every topic in them.

## Topic slots

A ticket cannot be revoked, so a slot used to stay bound for four hours after a withdrawal. Reasoned options:

| option | fault |
|---|---|
| short first tickets for everyone | new providers would not outlast a directory outage |
| revocation lists in the header | unbounded |
| release, and forget the ticket | a liar keeps using it, so no load bound remains |
| release, but count its units until it expires (chosen) | a liar can use four times `topic_slot_count` topics |

## Providers that left

Tickets last four hours, so they overestimate the load. In a run of `meshwork-full`, a constant 1,875 providers per
shard crossed `split_threshold` after 650 s. All 16 shards split in one header, which relieved no cohort.

| option | verdict |
|---|---|
| certified record counts | an overloaded cohort hides its own load again |
| tickets of 20 minutes | providers would not outlast a directory outage, and each new ticket triples a renewal |
| the roster's presence votes | they cover no provider behind NAT, and their 2 minutes would follow every partition |
| a quorum votes that a key has not checked in for 12 minutes (chosen) | one vote per departed provider and authority |

An inactive key's ticket stays valid, so the limit of twice the capacity still counts it. If unused tickets did not count
as load at all, they could reach that limit and defer new tickets for good. Giving each half its weight would, by
calculation, inflate the main job by about 40%. The load is therefore the larger of the used units and five ninths of all units.

Three more changes concern when a shard splits:

- A shard with at most a sixth of its topic splits only for its load.
- A cohort above 90% is relieved when it rotates, and merges wait for a rotation too.
- An overloaded cohort first splits its nearly full shards. Without that, the arrivals of `growth.json` caused a
  relief and, 8 s later, a split of the same cohorts.

The ledger alone, in virtual time (`workload_test.go`). An extra handover is that of a cohort that keeps its members.

| workload | build | shards | cohorts | extra handovers | most handovers in one header |
|---|---|---|---|---|---|
| 24 h of `meshwork-full`, after the first 10 minutes | before | 64 | 26 | 47 | 17 |
| | after | 16 | 17 | 0 | 2 |
| 0 to 30,000 providers with mixed leases in 5 minutes | before | 16 | 17 | 25 | 16 |
| | after | 16 | 17 | 25 | 16 |

Both "after" rows predate the last of the three changes. With it, the second workload, started without an idle period, has 23 and
12. The inactivity votes and the first two changes were not measured apart. A topic that grows from 50,000 to 70,000
providers in 25 minutes, simulated at an eighth of that size, reaches 64 shards in 16 headers with at most 2 handovers each.

`scenarios/deep-split.json` grows by 1% per second, so one header still made 61 shards of 16, and 20 cohorts. On real processes (one
run, 8 cores of a busy machine) all lookups were complete. The median lookup grew from 22.4 to 30.3 kB, and manifest datagrams
from 530 to 2,000 per second. The handovers saturated the cores for 4 s, and the p99 of that 10 s was 2.5 s.

A network with 4 s leases pays 30 units per record; the memory test with 1,000 such topics has to set `cohort_capacity`.

## Seats per host

With seats drawn per key, a fifth of the hosts with 16 keys each held 122 to 139 of 160 seats. The frozen
roster now has one key per host, which covers replica pools too. It is the lowest key: a host controls
that choice under any rule, and a stable one keeps its replicas.

## Departures

A notice is a check-in without a seat offer, so it needs no new message or vote. Silence alone starts no
early epoch, because a partition of the authorities would then trigger a draw at the liars' best moment.
One early epoch per minute is too few for cohorts of 7, whose f is 2, so the limit has a burst of four.
