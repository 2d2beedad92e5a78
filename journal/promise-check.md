# The promises of version 4, checked from outside

A check by someone who had written none of the code. It found no lost data, no wrong answer and no regression against the third release.
[The guarantees](../docs/guarantees.md) stated the bound of partial samples more strongly than it holds, and were corrected.

## Method

A client outside the repository drives real `authority` and `node` processes through the HTTP API, with about 50 requests/s per network, and records every request and reply.
It parses and verifies the records itself, and derives from the writes which records each result must, may and must not hold. It shares no code with [the checker](history-checker.md).
It detected all 34 corruptions that were planted in recorded histories, 10 of them against the new rules. Five networks of about 20 to 35 processes run at once, for under 7 minutes:

| Network | Faults |
|---|---|
| random | Two overlapping sequences drawn from: SIGKILL, SIGTERM, pauses, two-way and one-way cuts, 30% loss, CPU starvation, parameter changes, and old or empty seat logs |
| disks | Old and empty directories of nodes and of an authority; all processes killed after a save; all authorities killed at a handover |
| redraw | The 8 of 16 servers with the most seats stop for 270 s, with the default epoch. A provider starts meanwhile |
| upgrade | cdaa3aa, restarted process by process with this release, without any approval |
| liars | 20% liars, with a cut, pauses of peers and of all authorities, and a lost authority |

Cohorts have 4 to 16 seats, and topics up to 25 providers with a split threshold of 4 to 12. Data directories are in memory, so this does not test `fsync`.
Also not tested: wrong clocks, bans, NAT, libp2p, and the figures at scale.

## Results

The last run, at 84e8867c, had 53,085 reads and 3,004 saved writes. No promise was violated.

| Promise | Checks |
|---|---|
| A record has a valid signature, topic, network and lease, and the advertised content | 311,364 |
| A receipt has over two thirds of the cohort | 3,004 |
| A saved registration is in complete results after 10 s; every connected provider is | 230,553; 48,471 |
| A withdrawn or replaced record is absent after 10 s | 33,436 |
| Each shard's share is within one provider; samples are uniform; liars change no count | 19,910; 17,464; 23,547 |
| A shortfall is a refusal or a requested partial result; a shard over 8 s old is reported | 16,632; 13,890 |
| A lookup ends within its timeout; it can be resumed | 44,878; 176 |
| A node keeps its writes across restarts; a synchronized watch equals a listing | 7,413; 6,939 |
| Filters match, `any_tag` included; `issuer`; `reachable` follows the signed flags | 61,581; 1,408; 299 |
| Reserves are distinct and uniform; `weight_cap` draws in proportion; `max_per_operator` holds and omits nobody else | 3,956; 2,299; 930 |
| Proofs verify, and two nodes draw alike, with options too | 313 |
| Content versions follow the order of the requests | 3,400 |
| `coverage`, `snapshot_age_ms` and `bounded` describe the result; bounded shards held all connected providers; a provider's chance is within the bound | 39,221; 8,917; 1,120 |
| `complete_by` lies ahead | 9,621 |
| No process crashes, and service returns in time after each fault | 14 |

**Redraws.** In four runs, every survivor and the new provider were in partial samples by 153 to 156 s after the loss. Lookups were complete 8 to 11 s after the servers' return.
Samples were empty from about 120 to 150 s, because that network's longest lease is 120 s. In one run on saturated cores, at most a third of the samples before that had 5 of 6 providers within 1 s:
many first lookups were refused, and later ones were marked `unavailable`. The same seed with idle cores did not repeat it, and its cause is unknown.

**The upgrade.** `test/upgrade` lists unchanging topics four times per second, and approves the activation. This run adds concurrent writes, all kinds of lookups at old and new nodes, watches, the automatic activation,
9 or 10 epochs, and about 13 splits and merges.

| Run | Complete lookups | Partial or refused | Saved writes | Unsaved |
|---|---|---|---|---|
| 7a90d345, on a saturated disk | 14,189 | 0 | 1,151 | 59 |
| 48b0ec84 | 10,411 | 0 | 1,030 | 0 |
| 84e8867c | 10,612 | 0 | 1,064 | 0 |

One further request of the second run lost its connection.

## Bias of partial samples

Variants of `scenarios/partial-bias.json`, with 120 peers, or 220 in the last row. Liars are 20%, hold leases of two to four times the default, and have ground their keys into one shard of four.
They certify manifests with old or missing entries. Attackers were counted from the history by a separate script. The checker found no violation either. The figures are for the split topic.

| Fault | Liars also | Bounded samples | Mean size | Attackers per requested provider | Their share of the providers before the fault |
|---|---|---|---|---|---|
| 25% killed | abort selectively, withhold records, claim proximity | 1,982 | 43% | 19.0% | 19.0% |
| 40% of the root cohort killed | hide manifests and rivals, replay | 1,980 | 43% | 20.1% | 20.0% |
| The topic nearly triples, then 35% are cut off | replay | 376 | 58% | 18.3% | 19.1% |
| 45% killed, through the redraw and its settled gap | hide rivals, abort selectively | 3,963 | 79% | 20.5% | 20.0%; about 22% of the survivors |
| Members of shards' cohorts killed, so that the coverage falls to 0.75 | | 1,228 | 75% | 20.7% | 20.0%; 20.8% by the bound's formula |

The attack failed, and no expired record was returned. Late samples held almost only attackers, as the documents warn. Three other runs that aimed at a shard's cohort stalled no shard of that topic.

The guarantees said that no choice of a liar raises the attackers' expected number. With a coverage below 1, that holds only as far as honest keys are spread evenly, which only
[the specification](../spec/partial-samples.md#the-bound) said. The guarantees now say so too. No run showed that effect.

The check was repeated at 1c376216, after the last fix. Every promise that it tested held, in 52,413 reads and 2,846 saved writes. That run did not test the shutdown's time limit.

## Reproductions of earlier bugs

125 scripts, each for one bug of an earlier release, and 3 for overloaded clients, ran at 7a90d345.

| Outcome | Scripts |
|---|---|
| Pass | 110, and the 3 |
| The setup failed on saturated cores and a saturated disk; they pass with fewer runs at once | 7 |
| Pass on cdaa3aa, and now after a port: one uses an internal type, and one fills a cohort with leases that now count half | 2 |
| Fail on cdaa3aa too: records over 1,536 bytes (2), and an error after `Close` that matches none of the script's errors | 3 |
| The setup fails on cdaa3aa too | 3 |

## Wrong guesses

- In the first run, authorities took up to 35 s to start, the directory halted for a minute, and writes that needed a ticket were not saved. Other programs had saturated the disk. With the directories in memory it did not recur.
- The liars' network once refused lookups for 247 s, and took over 7 s for some. The kernel shares CPU time by session; its processes had one together, and each process of the other networks had its own. With its own core, or without the other networks, it passed.
- `snapshot_age_ms` seemed up to 0.4 s too low in that run. A shard's `age_ms` is measured later in the same request, so the check now allows the request's duration.
- Complete samples during the cut seemed to favor attackers by 1 point. The script had missed an attacker, and counted honest providers whose leases were ending.
