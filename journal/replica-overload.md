# Replicas that fall behind large changes

Three failures had related causes. `TestReplicasStayCurrentThroughMassWithdrawal` and `TestReplicasStayCurrentThroughGrowth` each failed once at random,
and a topic of 120,000 records [collapsed](where-the-time-goes-lists.md#four-times-the-topic) after a jump in load.
All numbers are from virtual time. We logged every call of each slow lookup and each slow update, which showed the causes within minutes; the windows' totals had not.

## Causes

1. **The retry budget throttled updates.** A busy parent refuses all of a child's 16 to 64 deltas at once. Each retry cost a token, of which one accrues per second.
   Children then waited up to 7 s for one slot while the members were a fifth busy, and the next update was larger. An empty budget also blocked the hedge for the next bundle.
2. **A mass change does not fit the tree.** 4,800 withdrawals per second are 583 kB per slot, and a parent can send 800 kB. The parents were saturated for seconds and refused pins,
   so seekers pinned at members.
3. **Members offered manifests that no replica had.** They inferred from a manifest's age that they had held it for long, but it arrives seconds after its timestamp. Such a lookup sweeps about 40 shards.
4. **A handler's refusal was not an overload.** `transport.LowerClass` fails with the transport's error, which was encoded as "rejected". Clients did not back off, and seekers swept the members.
5. **Priority covered only 75 kB.** The transport admits updates down to 42% of the budget's burst, and records down to 50%. Four children need 216 to 340 kB at once.
6. **Growth made the catch-up after a split ten times as large.** A member that lacks the base sent only renewals. Each new provider then cost its whole bucket.

## Mass withdrawal

The p99 of the window from 25 s, whose bound is 1,000 ms, and the 95th percentile of the replicas' ages in it. Each row includes those above it.

| Change | Runs | p99, ms | Age, s |
|---|---|---|---|
| None | 5 | 424 to 856 | 7.5 to 8, then 11 |
| Two parents and one member outside the retry budget (1) | 2 | 336, 408 | 7 to 7.5, then 8 to 9 |
| Members supply a mass change to three times as many replicas (2) | 2 | 208, 208 | 6, then 4.5 |
| All changes | 10 | 160 to 208 | 5.5 to 6, then 4 to 7.5 |

The slowest checked window is now the one from 10 s, in which the last replicas start: 288 to 408 ms.

Members, at about one per replica, are the only place with that much bandwidth: even an exchange among all replicas would take 389 of each one's 531 kB/s.
A renewal is 64 bytes of signature in 81, so a tighter encoding gains at most 13%. We built neither.

## Saturation

The true size in five regions, with 1/32 of the peers, absorbed the jump. With 1/16 of them, 30,000 records, the true renewal rate and certificates that take 3 s, the ages rose from 6 to 12 s and stayed there.
`TestSaturatedTreeKeepsItsGoodput` is the cheaper form: 80 replicas in two regions, and 1,500 lookups/s against a capacity of about 1,150. One run per row, from the tenth second of the overload; ages vary by about 1 s between runs.

| Change | Complete/s | Age, 95th percentile, s | Sweep calls/s |
|---|---|---|---|
| None | 1,003 to 1,047 | 12, 16.5, 20, 23.5; still 20.5 in the second window after the overload | 8,600 to 11,500 |
| (1) and (2) | 1,130 to 1,172 | 7.5, 8, 9, 11.5 | 5,300 to 7,200 |
| A saturated parent serves records from leftover bandwidth (5) | 1,191 to 1,226 | 7 to 7.5 | 6,600 to 7,600 |
| Free bundle requests, repeated at a busy parent | 1,196 to 1,249 | 7 to 7.5 | 5,900 to 7,100 |
| A parent omits deltas beyond half of a slot | 1,221 | 6.5 | 6,400 |
| Parents and members wait 1.2 s longer with an offer | 1,200 to 1,235 | 6.5 to 7 | 6,100 to 6,700 |
| Refusals are overloads (4) | 1,158 to 1,205 | 6 | 3,300 to 3,800 |
| Members count from a manifest's arrival (3) | 1,146 to 1,176 | 6 to 7 | 1,700 to 2,600 |
| As landed: omission only on slow uplinks, and 15% for records at parents; one window | 1,135 | 7 | 2,600 |
| Nearly that (30% for records), with two stripes; one window | 1,072 | 5 | 1,650 |

Sweeps complete lookups, so fewer of them lower the goodput here, where CPU time is free. On machines they take it from the cohorts' rounds.
The longer wait gained nothing until (3) was fixed, and we did not measure (3) without it.

The last step gives back some age. Omission at fast parents tripled the single requests at low load, and without a share for records, parents refused 13 fetches per second at an eighth of the capacity, and one lookup failed.
A share of 30% let the ages reach 8 s. Stripes help most, because their deltas fit a bundle.

**The total collapse was not reproduced, only the runaway lag.** Even before the changes, members' sweeps kept the goodput up. We infer that CPU time and a deeper tree made the difference on machines.
Reports now have the replicas' counts and ages per window, which the next such run can settle that with.

Not built: deltas of many shards in one request, which stripes make rare; a limit on starts, because the lag grew just as much after all replicas had started; and a budget for sweeps.
Refusals do not inflate the demand, since a seeker reports each lookup once.

## Growth

The failed run had a p99 of 2,208 ms in the window of the split's announcement, and 528 requests per second for descriptors that members lacked. It did not recur in 11 runs.
In each, the shared replicas asked the one authority for 1,000 descriptors within a second, 2 MB, and that window's p99 is set by the 15 first lookups that arrive then.
An authority's uplink of 4 or 8 Mbit/s produced the same signature. We infer that its pacer had slowed in the failed run.

| Authority's uplink | Requests at members in 5 s, before | With downloads spread over up to 5 s |
|---|---|---|
| 4 Mbit/s | 3,728; 3,608 | 1,353; 1,125 |
| 8 Mbit/s | 2,817 | 207 |

At 8 Mbit/s, the slowest first lookup went from a refusal to 1.6 s. At 4 Mbit/s, one of the two runs still refused seven.

Once shared servers also followed small split topics, 169 replicas repaired buckets at 40 members after the split, 4 MB/s, and the test failed in 8 of 10 runs.
Sending recent records whole (6) removed nearly all repairs, and by itself brought that window from 1,008 ms or refusals to 288 to 520 ms. Fewer roots for the shared servers gained little, and were not kept.
With all changes, the worst window of 5 runs had 904 to 976 ms, against a bound of 2,000. That is a window of first lookups.

## Other margins

One run each: 95% of many replicas started in 13 of the allowed 25 s, and a surge ended with a p99 of at most 192 ms of the allowed 400 in its smaller pool.
Four times the roster had 3.35 times the capacity, against a bound of 3, which is the thinnest margin.
