# Where the time goes with stripes, at half the target

## Questions

1. Do stripes and the new priorities of the replica tree end the [collapse](where-the-time-goes-lists.md) of a topic of 120,000 providers under a jump in load? It never occurred on one machine.
2. What is the first limit on the way to `meshwork-target`?

The remaining budget of machine time did not cover that scenario. `meshwork-half` has half its peers, providers and load on half its machines, and shorter phases.

## The run

One run of 00c1c000 on 120 virtual machines of 4 cores (8 with an authority), with a 1,500-byte MTU. Some had no AVX-512, and steal time was 4 to 9% of all cores.
We stopped it 165 s into its measurement, because nothing was left to measure. Lookups and receipts are those of seven machines, with rates scaled to all. Cores and replicas are of all machines.
The checker had every machine's writes, and found no violation in those seven machines' 125,932 lookups. Attackers had 20.00% of the samples and 20.01% of the providers.

**The answer to the first question is no.** The hot topic was overloaded at 2,000 lookups/s, and fell to nothing at 6,500.

| From second | Hot lookups/s | Complete: hot; small topics | Hot p50, ms | Replicas: fresh; stale | Receipts per signed record | Cores: peers; seekers; idle | Gbit/s |
|---|---|---|---|---|---|---|---|
| −70 | 0 | | | 549; 9 | 0.94 | 105; 0; 313 | 1 |
| −60 | 1,980 | 89.5%; 100% | 726 | 538; 2 | 0.94 | 137; 43; 192 | 6 |
| −30 | 1,980 | 98.5%; 100% | 534 | 1,275; 95 | 1.06 | 161; 58; 144 | 5 |
| 0 | 2,420 | 98.2%; 100% | 255 | 1,597; 7 | 0.99 | 140; 48; 210 | 4 |
| 10 | 3,270 | 93.9%; 100% | 405 | 1,575; 3 | 0.99 | 172; 59; 152 | 6 |
| 20 | 4,050 | 86.4%; 100% | 454 | 1,692; 45 | 1.00 | 173; 73; 130 | 7 |
| 30 | 4,800 | 64.7%; 99.5% | 1,009 | 1,578; 393 | 0.81 | 178; 88; 104 | 7 |
| 40 | 5,620 | 34.9%; 93.6% | 1,962 | 1,462; 697 | 0.81 | 165; 113; 79 | 7 |
| 50 | 6,440 | 4.4%; 75.4% | 3,411 | 957; 1,294 | 0.62 | 161; 125; 54 | 7 |
| 60 | 6,670 | 0%; 56.6% | | 444; 2,240 | 0.40 | 153; 138; 45 | 8 |
| 140 | 6,870 | 0%; 3.7% | | 1,562; 6,727 | 0.05 | 159; 117; 56 | 7 |

Each row covers 10 s. The p50 is of complete lookups. Seekers make their first lookups before second 0. The network had 23 to 26 cohorts, and the hot topic about 40 shards in two stripes.

| Mean ms of a typical complete lookup / of the slowest 1%, from 0 to 20 s | Hot | First-time | Small topics |
|---|---|---|---|
| Limit of the p99 | 132 | 243 | 126 |
| Header and clock | 0 / 102 | 92 / 90 | 0 / 63 |
| Waiting for a pin that a server answers | 36 / 1,388 | 27 / 517 | 2 / 392 |
| The pin's round trip and transfer | 59 / 127 | 70 / 59 | 61 / 285 |
| Probes | 17 / 55 | 13 / 0 | 0 / 60 |
| Waiting for a fetch that a server answers | 66 / 1,932 | 2 / 1,303 | 1 / 218 |
| The fetch's round trip and transfer | 142 / 515 | 100 / 406 | 60 / 198 |
| Verification | 8 / 10 | 8 / 25 | 5 / 6 |
| Total | 330 / 4,130 | 314 / 2,404 | 131 / 1,223 |
| Hedged or repeated the fetch | 63 / 92% | 37 / 100% | 20 / 55% |
| kB per lookup | 53 | 78 | 36 |

In those 20 s the median machine spent 38% in user space and 24% in the kernel, and was 34% idle. Some task waited for a CPU 38% of the time, and for the disk 7%.

Three things stand in the way:

1. **Replicas refuse lookups while the machines have idle cores.** The slowest lookups waited for a server that would answer.
2. **Overload feeds itself.** Cohorts fall behind from second 30, and three give no receipt from second 60. Providers then sign five times as many records. Seekers spend more on refused lookups than on complete ones, and stale replicas multiply.
3. **CPU time.** The network takes about 155 of 496 cores without a lookup, tunnels included, and about 24 ms per further lookup. That leaves no room for 12,500 lookups/s.

**A wrong guess:** we expected the topic's size per replica to be the cause, and stripes to remove it. No model in virtual time had shown the collapse, before or after them.

## A second run

Question: after the fixes that this run led to, does a striped topic serve a rising load, keep its goodput without spare CPU time, and recover? The remaining budget covers 80 machines, which `meshwork-recovery` is sized for.

One run of ed891adf, with profiles, on 336 cores at 3 to 8% steal time. It has the changes of [replica capacity](replica-capacity.md) and of [the collapse](lookup-collapse.md). The sources of the columns are as above.
The checker found no violation in the seven machines' 126,034 lookups.

| From second | Hot lookups/s | Complete: hot; small topics | Hot p50 / p99, ms | Replicas: fresh; stale; starting | Records signed; saved, per second | Cores: peers; seekers; idle | Idle share of the median machine |
|---|---|---|---|---|---|---|---|
| −30 | 920 | 100%; 100% | 245 / 473 | 652; 0; 29 | 610; 530 | 75; 31; 158 | |
| 0 | 1,650 | 100%; 100% | 142 / 369 | 878; 4; 27 | 920; 860 | 97; 27; 149 | 43% |
| 10 | 2,160 | 99.3%; 99.9% | 248 / 2,773 | 933; 3; 230 | 980; 830 | 131; 36; 90 | 24% |
| 20 | 2,730 | 66.2%; 95.3% | 2,064 / 4,871 | 1,039; 126; 249 | 1,010; 730 | 128; 51; 63 | 15% |
| 30 | 3,130 | 8.4%; 94.8% | | 790; 500; 321 | 1,170; 710 | 127; 68; 43 | 10% |
| 80 | 4,600 | 0%; 51.3% | | 374; 2,699; 272 | 2,370; 430 | 122; 79; 33 | |
| 200, at half the load | 2,290 | 0%; 19.3% | | 2,392; 1,180; 13 | | 137; 50; 51 | |

**The early refusals are gone, but the collapse is not, and it had not ended 75 s after the load halved.** The warm-up was lighter than in the first run, 11 against 17 hot lookups/s per machine, so the two are not a controlled comparison.

Both collapses began once the machines had about a quarter of their CPU time left, and in both the receipts fell behind no later than 20 s after the lookups did. Here three loads coincided: the lookups, 230 replicas that started at once,
and a peak of renewals at twice the earlier rate. The 100,000 providers then sat in 17 cohorts. We infer, and have not shown, that this sustains the collapse: late cohorts make providers sign and escalate more,
which costs every member CPU time whether or not seekers ask. Peers took more cores at half the load than at the peak.

| Share of CPU time from 0 to 220 s, mostly in the collapse, on five machines | Peers | Seekers |
|---|---|---|
| Seats: all work under the driver's mutex | 25% | |
| of which checking the entries of batches | 8% | |
| Certificates, in any role | 13% | 29% |
| of which summing and decoding signers' keys | 4% | 10% |
| Receiving datagrams, with the emulator | 14% | 8% |
| Providers | 7%, and 5% for checking replies | |
| Replicas' downloads | 6% | |
| Serving deltas | 5%, of which 2% compute fingerprints for repairs | |
| Garbage collection | 7% | |
| Searching for a snapshot | | 44% |

No function dominates. Before the closer analysis below, we planned:

1. Reproduce it on one machine, with real processes on few cores: `write-collapse` with a hot topic and a rising load. Virtual time has no CPU limit on reads, which is why no model showed it.
2. Find what keeps cohorts down at half the load. [The hold](hold.md) was rejected on a single starved cohort, not on this case.
3. Limit the starts of replicas by the hosts' spare CPU time, and stop shared servers from multiplying while their cohorts are late.
4. Compare a lower `cohort_capacity`. Cohorts hold about 6,500 records here, and about 2,500 in the third release, which kept half of its lookups in a similar overload.

## What sustains the collapse

**Measured**, with writes from 20 machines:

- **Handovers leave no time with all cohorts working.** A successor's first receipt came 5 to 6 s after its activation, also when epoch 2 began. From the handover at 20 s, which coincides with the onset, it took 16 to 35 s. One starts every 19 s, so these gaps cover seconds 20 to 205. Other cohorts slowed too.
- **The backlog peaked only at 200 s**, with 45,000 late providers. Then 87% of signed records replaced an unsaved one, 12 s old, and 14 of 18 cohorts gave no complete result.
- **The renewal peak is the scenario's.** Registering 505 providers/s made first and second renewals overlap: 1,020/s against a steady 770.
- **Replicas of all kinds** peaked at 4,800, about 1,000 of them over 30 s old. Histories do not name their topics.

| Peers' CPU time, 0 to 220 s | Share |
|---|---|
| Envelopes | 16% |
| of which records, all singly without AVX-512; certificates; scanning the state for the flag | 5.9%; 3.1%; 1.2% |
| Submissions and escalations, without transport; forwards | 2.4%; 0.3% |
| Tickets at members | under 0.8% |
| Providers; of which checking replies | 11%; 4.8% |
| State transfer between members | 3.3% |
| Replicas and serving reads | 24% |
| of which repairs and joining pages; shared stripes | 4.6%; 3.8% |

**Inferred:**

- Every original cohort holds a hot shard, so one gap refuses the whole topic.
- Peers were starved throughout: they gained 27 cores when seekers released 35.
- Members hardly repeat verification. They spend 70 µs per saved record and 1.9 ms on certificates per slot, under twice the benchmarks of one check. Parallel rounds were not counted.
- The directory followed its rule. Long leases count half, so 116,000 providers fill 17 cohorts to 83%. But handovers move about 7,000 records.
- Shared servers number about 750 by their formula. The other replicas are the hot topic's, or small topics' that busy shared servers caused. Stale shared servers poll members and verify every certificate.

**Changes to try first**, with estimated savings of the peers' CPU time:

1. Postpone a scheduled rotation, by a bounded time, while the previous successor has no complete checkpoint (`internal/authority/ledger/rotation.go`): 3 to 5%, and no continuous gap. Liars could force that delay, so it needs a review.
2. Start no replica of an unsplit topic without a complete snapshot, and retire long-stale ones (`internal/node/read/server/provision.go`): 5 to 10%.
3. Back off re-signing and resubmitting a renewal until its escalation (`internal/protocol/registration/registration.go`): 3 to 5%.

## One quiet machine

`cohortnet-bench run scenarios/five-regions.json --peer-processes 8` on 32 cores, the builds alternating. Its hot topic has no stripes. Every lookup was complete, every write was saved, and there was no violation.

| Three runs | cdaa3aa | ed891adf |
|---|---|---|
| Steal time, % | 0.1, 10.7, 1.7 | 6.9, 0.6, 0.2 |
| p99 of the hot topic, ms | 217, 228, 205 | 178, 189, 171 |
| p99 of small topics | 376, 379, 376 | 142, 145, 145 |
| p99 of first-time seekers | 636, 649, 656 | 357, 354, 354 |
| p50 of the hot topic | 101, 105, 101 | **105, 105, 105** |
| CPU ms per lookup | 18.9, 28.7, 21.2 | 20.8, 20.0, 19.9 |
| Memory of all peers, MiB | 5,547, 5,562, 5,662 | **6,603, 6,236, 6,324** |

CPU time shows no gain. The hot topic's p99 was 155 to 178 ms with [e92dfd79](where-the-time-goes-lists.md), so it may have become worse; those two builds did not alternate.
