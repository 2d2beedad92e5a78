# Handovers of 7,000 records on busy hosts

## Problem

In [the collapse on 80 machines](where-the-time-goes-stripes.md), a cohort that handed over mostly gave no receipt for 17 to 34 s, and one did so every 19 s.
From 20 to 145 s, some cohort near its handover had such a gap of over 8 s for 90 to 100% of the time, and any other cohort for at most 25%.
The 3 to 6 s in health are by design: a successor issues no receipt in its first two slots, while the seals serve lookups.

## What a successor waited for

`scenarios/large-handover.json` has one cohort of 40 seats and 7,020 records. We ran it on four cores, with four or six busy loops on them from the start of the measured interval,
and with temporary logging of every query, round and certificate. Steal time was 0. The machine ran other work on its other cores.
A first version with 160 seats and 7,000 nodes showed the same steps with a first import after 27 s, but saturated eight cores by itself.

| Step | Finding |
|---|---|
| The seat starts | about 3 s after the header: its descriptor's fetch waited for a random part of a third of the lead |
| It downloads 35 pages | two at a time, in 5 to 10 s. After 2 s without a page it chose another state, and queried every page again. |
| Old members serve them | 32 to 55% in the background class, which is shed first: they lacked the successor's descriptor, or had spent their quota. They sorted the whole state for each image. |
| The activation | ended the prefetch. A member fetched the seal only when an import was proposed, so that round often missed its window. |
| Meanwhile | coordinators proposed renewals, which need their tickets and get no receipt before the import |

**Wrong guesses:** inherited records are not verified, and building their trie takes about 20 ms. We did not move that into the lead.

## Changes

| Change | Its own gain |
|---|---|
| Seats fetch descriptors at once, and old members those of their successors | The median seat starts 12.8 to 14.1 s before a rotation, instead of 9.8 to 12.3 s |
| Pages travel as a Snappy block | 25,163 instead of 47,881 bytes, for records with one common address. Not timed alone. |
| Images come from the seat's sorted listing | Serving fetches took 1.2 instead of 3.3 CPU-seconds, of 137 and 150 in the two profiles |
| Up to 8 queries while a download is behind, and 5 s before it chooses another state | the table below |
| Every member prefetches the seal | the table below |
| No writes before a large import | the table below |

`BenchmarkHandoverOnBusyHosts` has 160 seats in virtual time, a fifth of them silent, and a lead of 10.5 s. Each message and timer waits for an exponential time.
It has no driver, so the first three changes have no effect in it. Seconds from the activation to the first complete checkpoint, one seed:

| Records | Build | Mean wait of 30 ms | 100 ms | 200 ms |
|---|---|---|---|---|
| 7,000 | before | 3.6 | 5.6 | 11.4 |
| 7,000 | more queries, and the 5 s | 3.5 | 5.1 | 10.2 |
| 7,000 | the seal's prefetch, and the 5 s | 3.5 | 5.2 | 11.2 |
| 7,000 | both | 3.5 | 5.7 | 8.7 |
| 7,000 | both, and no early writes | 3.5 | 5.3 | **6.8** |
| 2,500 | before | 3.1 | 5.2 | 6.9 |
| 2,500 | all | 2.9 | 5.0 | 6.6 |

The same figure on real processes, against 7a90d345. Each run has an urgent split during the registrations, a rotation, and a rotation at a peak of renewals that leaves the cores no idle time.

| Busy loops | Build | Split | Rotation | Rotation at the peak | Complete lookups | Unsaved records |
|---|---|---|---|---|---|---|
| 4 | before | 8.0 | 4.0 | 9.1 | 100% | 316 |
| 4 | without the seats' descriptors, the overlap below and the rule on writes | 6.5 | 1.9 | **14.9** | not kept | 1,743 |
| 4 | before | 6.6 | 3.0 | 7.1 | 100% | 105 |
| 4 | without the rule on writes | 3.7 | 2.5 | 5.8 | 99.97% | 11 |
| 6 | before | 10.0 | 4.9 | 13.0 | 98.1% | 1,385 |
| 6 | without the rule on writes | 5.3 | 2.7 | **15.8** | 93.0% | 983 |
| 6 | before | 6.8 | 3.3 | 14.2 | 96.5% | 1,004 |
| 6 | all | 3.2 | 3.7 | 7.7 | 99.97% | 29 |
| 6 | before | 7.5 | 4.5 | 19.2 | 87.0% | 2,094 |
| 6 | all | 5.5 | 2.7 | 13.1 | 92.5% | 1,223 |
| 6 | before | 6.4 | 3.7 | 8.0 | 98.5% | 1,006 |
| 6 | all | 4.8 | 2.3 | 6.7 | 99.85% | 547 |

The last two pairs ran side by side, and swapped their cores. The overlap's own gain on real processes was not measured. No run that we checked had a violation.

The two bold runs led to the rule on writes: in both, batches of writes preceded the import. The builds before it also always raised the concurrency, which finished
the download 9 s early and, in one pair of runs, had a p99 of 808 against 482 ms. A prefetch now does so only if it would end later than 7 s before the activation.

On 80 machines, 14793bd7 had gaps in receipts of 3.7 to 7.4 s, and one of 11.3 s. It lacked the seats' descriptors, the overlap and the rule on writes, and had other changes that save CPU time, so this is no controlled comparison.

**What remains** is three consecutive rounds: the seal, the import and the first checkpoint. If each takes 3 s, lookups still fail for a few seconds. The gap therefore still depends on spare CPU time.

## A backlog that stays

7,000 default leases need 47 renewals per second. From 60 to 145 s of the collapse, the median cohort saved 25, so its backlog could only grow.
[Serial rounds](round-pacing.md) save one batch of at most about 200 renewals in every second or third slot. That suits members whose own work fills their CPU, but not those that wait for other work.

`BenchmarkBusyHosts` starts with a backlog of 3,000. Receipts per second over 45 s, one seed, with serial rounds forced:

| Variant | Mean wait of 300 ms | 400 ms |
|---|---|---|
| before | 51 | 40 |
| no limit of 8 kB | 52 | 44 |
| that, and a second open round with unclaimed writes while rounds take under 2.5 s | 66 | 58 |
| that, with any number of open rounds | 70 | |

We kept the second open round, and the limit. Without forcing, it gives 69 instead of 53 at 300 ms, and 119 instead of 123 at 200 ms. With 16 seats on one modelled core and seven costs of a batch,
2,000 renewals took between 8% less and 6% more time. It applies from 3,500 records, because smaller cohorts need no more than serial rounds save.

Its price: rank 0 then honours claims. A lying coordinator can delay a write by 3 s per 20 s, while that cohort is congested and has a backlog. The flag does not depend on it.

## Not built

| Option | Why not |
|---|---|
| Postpone rotations while cohorts are late | A term ends 30 s after its planned rotation, which is one step. Beyond that, cohorts stop unless 73% of the witnesses sign extensions, with 20% liars and during the very overload. Longer terms would delay every fence as much. The postponed cohorts would then hand over together. By the figures of the first section it would have helped that run, so it is the next candidate if gaps of over 8 s return. |
| A lower `cohort_capacity` | The gap no longer follows the size in the model. Half the records would double the margin of serial rounds, but also the cohorts, their rounds and the handovers per step. Not measured on a network. |
| A longer lead | No urgent header can start during one, and 14 of a step's 19 s are taken |
