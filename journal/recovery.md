# Backlogs and recovery after faults

Runs over sockets are single runs on reserved cores of a busy machine. Simulated runs have no CPU cost.

## The drain after a stall

At full scale, cohorts saved the backlog of a 90 s cut at 60 to 90 renewals/s. Two smaller cases reproduced a slow drain:

- *Simulation:* 160 seats, 20% silent liars, one uplink in ten at 2 Mbit/s, round trips of 90 to 180 ms, 1,490 waiting renewals, two seeds.
- *Sockets:* one cohort with 1,500 leases of 120 s, the network and liars of `meshwork-faults`, one region cut off for 60 s.

The first guesses were wrong. Providers' backoff was no limit, because most coordinators already held two thirds of the backlog. Late
renewals still compress to 81 bytes. A log of every round showed these causes instead:

- Only about 15 of the first 45 rounds had a full batch. Each lane first certified the few records that it had proposed early in the stall,
  and then ran a follow-up for them.
- A lane had one turn per slot, and a batch holds about 140 records before compression.
- A probe counted the wait for the coordinator's own round as a queue at the members, so the turn ended unused.
- A waiting provider signs a copy every 12 s. Coordinators held different copies, and saved several of them.

| Simulation; each row adds to the previous one | Backlog saved after | Complete after | Entries until then |
|---|---|---|---|
| before | 8.0, 7.5 s | 23.5, 22.0 s | 2,541, 2,370 |
| later copies are dropped | 9.0, 9.0 s | 23.0, 24.5 s | 2,335, 2,251 |
| no writes are proposed in a stall | 7.5, 7.5 s | 23.5, 23.5 s | 1,744, 1,955 |
| a full batch follows a fast round at once | 5.5, 5.5 s | 22.0, 20.5 s | 2,116, 1,914 |
| a probe starts after the seat's own round | 5.0, 5.5 s | 20.0, 20.5 s | 1,943, 1,873 |

In all rows a held call already returns the receipt of an earlier copy; that gain was not measured alone. The final rule for the next batch is stricter, so that a
flood cannot double the rounds: it needs 8 kB of due writes and half of the lane's burst. That took 6.5 and 5.0 s.

Dropping copies is a trade. By itself it cut the entries of the first 20 s from 3,134 to 2,269, and the batches from 57 to 41. Lookups were complete
1.2 s later, probably because the wasted rounds had also been receipts. We kept it, because the drains that were too slow lacked CPU time.

| Sockets | Cores | Recovery |
|---|---|---|
| before | 8 | 26 s |
| all changes but the dropped copies | 8, shared with another scenario | 26 s |
| all changes | 16 | 22 s |

On 8 cores the drain is limited by CPU time: 1,450 waiting providers alone take 2.5 cores, and 128 members verify each record. We have no run
of the old code on 16 cores. In `TestBacklogOfAStallIsSavedAtFullRate`, the rate from the end of the stall rose from 371 to 613 renewals/s.

About 15 s of each recovery follow the drain: 1 s for the receipts, 3 s until members stop refusing, 10 s until every provider has probed again, and one slot.

| Also tried | Result |
|---|---|
| No extra wait after a probe while the window has room | 11 to 12 s instead of 9 to 11.5 s, in a longer variant of the simulation |
| Coarser deadline buckets, so that simultaneous batches differ; a smaller share for optional writes | no gain beyond the noise |
| Coordinators keep sealing after 30 s, instead of leaving it to volunteers | Kept, and deletes a rule. With a handover early in the cut, 16 seeds of 40 seats: mean 17.3 to 16.3 s, worst 21.5 to 18.5 s. A cohort without a quorum now costs as much as a stalled one until it retires. |
| No parallel round for an import | Kept. The backlog had opened the window for equal imports. With a handover: 36 to 30 batches, in the same time. |
| A receipt omits the submitted record | Kept. 600 keys with 1.3 kB records and 30 s leases had filled the 2 Mbit/s uplinks of 4 seats with duplicate receipts: 4 of 12 seeds never recovered, and then none failed. Other changes landed between these runs. Four of the seeds took at most 30.5 s on the later code without the changes to the drain, and 2.5 s with all. |

## Lookups during a wave of writes

`withdrawal-wave` lost 1 to 3% of its lookups. We had suspected the flag or the CPU. The seven members had spent their bandwidth budgets for 3 to 5 s on receipts,
batches and replies of the replication class, which includes the providers' header requests. Strict priority left nothing for lookups, which needed 2.4%.

| Option | Result |
|---|---|
| Reserve a tenth of the egress, in the control class | 99.68, 99.84 and 100% on 8 shared cores. A response could still wait for over a second behind receipts. |
| Always in the class of rounds | On a slow link with a long queue, the p90 of votes rose to 253 ms and failed its test. |
| In the class of rounds only behind a backlog of receipts | Chosen. 99.84% on 16 shared cores. With shorter receipts and the day's other changes (2d677cb), 100% on 8. |

## The flag after a restart

A restarted member flagged for 15 s, because it had lost its timers. That was 436 of the 647 failed lookups of `faults-short`.

| Option | Result |
|---|---|
| Sign every 8 s instead of 12 | The censorship search passed 300 seeds. Rejected: it gains 4 s, and adds half to the escalations of a slow cohort. |
| Providers probe for restarted members | Not built. 12 probes miss a restarted third with a probability of 0.6%. |
| Sync each escalation before its acknowledgement | Not built. An old disk would silently lack some. |
| Log a watermark, and treat the restart as an overload since then | Chosen. An older watermark is only more cautious. |

`faults-short` rose from 77.7 to 85.7% complete, and its restart of all peers recovers in 7 s instead of about 15. That build also logged a watermark every 6 s while idle. An idle member must
write nothing, so a cohort without a batch for about 25 s now flags as before.
At 2d677cb the scenario was 93.1% complete, and the restart took 3 s. Its power loss at a handover set no flag in that run, probably because the seal came first.
The search passes 3,000 seeds with old and empty disks, and fails in 19 of 300 if the watermark ignores the timers.

A restart across a handover still takes 16 to 19 s. The seal is then late, a late seal proves nothing about held writes, and so the successor treats
every write that it can have lost as overdue. A late seal could be judged by the watermark too. We did not build that, because it changes which seals count as complete in the model as well.

## `faults.json`

On 12 cores the scenario saturates the CPU during its ramp, and no lookup is complete. A copy with 400 peers and four cohorts of 64 ran on 8 cores,
before the watermark and the changes to imports:

| Fault | Recovery |
|---|---|
| pause | 12 s |
| three partitions | 3, 6 and 4 s |
| all coordinators killed; full disks | 8 and 4 s |
| power loss, and at a handover | 19 and 18 s |
| all peers restart | 36 s |

That restart fell between two headers that each replaced every cohort. Rounds took up to 4 s, and about 50 of them proposed imports.

The loss of half of the peers cannot end within the scenario. No fence is possible, and the directory draws cohorts from the old roster for about 30 s more. The last
of those expires 150 s later, and its gap lasts another 130 s. Holding back draws while many check-ins are late would save about 25 s of those 310. We did not build it:
with the default lifetimes it would save a few of 70 minutes.

## Other scenarios

The first three ran at once on 8 cores, with the watermark. None had a violation.

| Scenario | Result |
|---|---|
| `quorum-loss` | Receipts resumed 36 s after the epoch's end, and lookups were complete 64.5 s later: a lease of 60 s and the gap's margin. |
| `clean-departure`, `authority-outage` | 100% complete |
| `write-throughput` at 0e2896c | It saturated 20 cores during the ramp, at batches of about 490 entries/s. Escalations then kept them saturated, and no lookup was complete. |

In virtual time, `BenchmarkCohort` delivers receipts for 497 of 500 renewals/s over links that lose 0.5%, within 3.3 Mbit/s and in p99 4.7 s.
