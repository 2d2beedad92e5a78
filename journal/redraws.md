# Redraws

[spec/redraws.md](../spec/redraws.md) has the rules.

## Problem

After a loss of 40% of the peers, every cohort stalls. Rotations continued in their turn, and those of the first two minutes drew 40% dead seats again. Each such shard then waited one more epoch.
The frozen snapshot's leases ended first, so the hot topic's partial samples were empty from 310 s on.

## When to redraw

| Trigger | Verdict |
|---|---|
| The roster alone: a cohort has too few spare votes | With silent liars, a cohort stalls while the roster shows 16% to spare. A lower threshold lets 20% liars buy a draw by leaving, and so does a cut of only the authorities. |
| Votes after 20 s, and a probe of the whole roster | A partition of 40 s would create cohorts beyond the liar bound. |
| Votes after 20 s, and a timer in the ledger | The ledger would need each vote's age, and would not know that an authority has restarted its presence table. |
| **Each authority votes once its own presence table must have dropped the lost members** | Chosen. 2f+1 such votes leave at most f authorities that still list them, so the roster is clean. The ledger keeps one list per authority. |

The age belongs to the cohort's index, not to its ID. Otherwise a successor that was drawn in its turn would wait another 138 s.
The first design asked for an eighth of the seats to be lost. With silent liars some cohorts stall at 10%, so it is a sixteenth.

Two runs split one redraw over two headers, 8 s apart. The last certificates probably fell on both sides of one probe. The others now follow the first with 5 s of tolerance.
In the run with silent liars, one index had a certificate until its turn, 100 s after the loss. Its successor stalled and waited another 138 s, so two newcomers were missing at the end. Such a cohort now shares the redraw.

## Receipts and complete results

`TestServiceAfterAPermanentLoss -all-losses` runs a real ledger and one cohort of 20 in virtual time, with a 33 s absence timeout and leases of at most 2 minutes. The term ends 194 s after the loss, and the header expires after 344 s.
`-omit-redraw` sends no votes, which leaves the timetable of the third release. Seconds after the loss, one run each:

| Loss | Liars | Sample with all providers: redraw; none | Receipt | Last partial result |
|---|---|---|---|---|
| 10, 20 and 30% | vote | no interruption | | |
| 10% | silent | no interruption | | |
| 40% | vote | 53 | 202 | 323 |
| 20% | silent | 55; 173 | 202; 203 | 325; 323 |
| 30% | silent | 52; 170 | 355; 351 | 474; 474 |

The differences are those of the polls, which are 2 to 4.5 s apart. A redraw cannot move receipts, because the fence refers to the planned end of the predecessor's term.

## Real processes

`long-outage` saturated the four available cores before its fault. These runs have 420 peers, four cohorts of 46, 276 providers and half of its lookups, with its timers, liars and five regions.
The loss is at 60 s, and the successors start at 203 to 207 s. Steal time was 0 where we read it, but tests shared the cores, and the last two runs saturated them together at the redraw. No run that ended had a violation.

Share of the partial lookups with 80% of their providers within 1 s, as hot; small topic. The target is 95%.

| Run | 60 to 90 s | Worst of 90 to 180 s | 180 to 210 s | 210 to 240 s | Worst later |
|---|---|---|---|---|---|
| Redraw and polls | 74; 58 | 98; 93 | 92; 93 | 83; 93 | 97; 95 |
| And the first four changes below | 93; 79 | 98; 99 | 97; 99 | 92; 98 | 96; 100 |
| All changes, 50% lost | 66; 76 | 99; 99 | 99; 99 | 79; 77 | 90; 98 |
| All changes, silent liars | 85; 81 | 100; 99 | 100; 99 | 80; 80 | 89; 98 |

The median sample never fell below 90% of its count. A provider that started 10 s after the loss was in a sample after 144 to 153 s, and one that started after the redraw after 4 to 11 s.
All peers together used 0.5 times their healthy CPU time before the redraw, 1.2 to 1.8 times in its first 30 s, and 1.1 to 1.5 times later. The seekers' heap was level from 30 s after the redraw.

| Cause in the traces | Change |
|---|---|
| The engine avoids a server for its stale offer, so a renewal asked dead ones first: up to 1.9 s. | It asks one server that has answered, and then starts the wave. |
| A first search made up to five serial calls before its wave. | Three, once it has an offer. |
| Members that had nothing newer were no responders, and dead servers had used up the retry budget: fetches of 1 to 5 s. | All servers that answered are responders, and the first pass is free. |
| At a new header, descriptors and pages came from dead servers: up to 2.5 s. | A partial lookup waits at most 600 ms in a confirmed stall. Strict ones still wait. |
| Responders were asked in the order of their offers, and a member's latest manifest took a sweep. | They are sorted by round trip, and a marginally newer manifest replaces no fresh one. The last two runs do not isolate this gain. |

**The first 30 s miss the target.** A seeker's first lookup in a stall needs an offer, the descriptor, a wave of 700 ms and the records: 0.9 s in the median. A shorter wave lets fast liars force partial results
on slow links. Fetching during the wave would send ranks before the pin is final. An authority's statement comes 15 s too late.

After a partition of 40% for 200 s, with a redraw in it, strict lookups were complete 9 to 10 s after the heal. The second draw came 52 s after it, and refused none of them.
That run was stopped before its history was checked, and has no counterpart without a redraw. On the majority's side and the other together, the peers' CPU time was up to 1.7 times the healthy one.

## Waiting providers

A waiting provider signed a record every 12 s, and the successor stored each. It now submits the stored one again, and a later one only when that is due: one entry per 156 s with default leases.
Informed members of the predecessor acknowledged every pass, which counted as acceptance, and so kept passes at 2 to 4 s and header polls at 1.5 s. Without them, 12 probes per 7 s remain.
A newcomer escalated to the whole successor every 12 s, because only renewals were deferred by a provisional receipt. These gains are counts from tests; no run measured them alone.

## A raised lease behind a settled gap

A predecessor's receipt for a longer lease ended the renewals of the shorter one, which the successor held. That lapsed up to 37 s before the members flagged the change.
Renewing it after the confirmation would bring replaced content back. So that receipt now confirms nothing, and the provider continues as if it were lost.

## A hidden last manifest

| Option | Verdict |
|---|---|
| Shards' members keep versions until a redraw | About 9 MB per seat (calculated), and they cannot tell when the root has stalled. |
| Always use the version of most verified servers | Liars are the majority of some waves, and could then serve an old manifest in an ordinary outage. |
| **Do so within 8 s of recency, and beyond it after a lookup has missed records** | Chosen. |

The first attempt counted no honest vote: a wave sent the best offer's timestamp, so members withheld their older manifest.

## The end of an outage

A checkpoint does not say when its gaps end, so a refusal states the worst case from the header's lifetime. The true time would need a field in each manifest entry.

## `long-outage` at full size

The latest run, of 1c376216 on ten cores of a busy machine, had no violation and failed 4 of 40 windows: on both streams, the first 30 s after the loss (92 and 79% usable) and those from 210 s (91 and 95%). The rest of this section describes earlier builds.

One run of 4ddd77cf on ten cores of a machine that other tests kept busy, most of all in the last four minutes. It had no violation. The redraw came 142 s after the loss of 40%.
The median partial sample had at least 96% of its providers in every 30 s; before redraws, those of the hot topic were empty from 310 s.

| From second | Usable within 1 s: hot; small topics (target 95%) |
|---|---|
| 60, the loss | 85.7; 76.9% |
| 180 and 210, the redraw | 96.0 and 91.3; 93.4 and 94.9% |
| 510 and 570, two rotations | 87.2 and 76.1; 86.8 and 87.1% |
| The 13 other windows after the loss | at least 97.0% |

Nine of the 40 windows therefore miss the target, all on latency.
