# A late renewal backs off

## Problem

In [the collapse on 80 machines](where-the-time-goes-stripes.md#what-sustains-the-collapse), providers signed five times as many records as in health, and 87% of them replaced an unsaved one.
A default lease is renewed at 135 to 165 s and escalated at 240 s. In between, its provider signed every 12 s, called a coordinator every 3.5 s and asked three peers for headers every 10 s.
It also verified a coordinator's certificate once per cohort, which took 2.4% of the peers' CPU time: more than all receipts.

## Decision

No timer of a member depends on anything before the escalation. Until 12 s before it, a renewal of confirmed content therefore backs off.
From then on every rule is as before, and the escalation carries a new record. A request, a shutdown or a receipt of a replaced cohort ends the backoff at once.

| During the backoff | Why that is safe |
|---|---|
| The record is kept for up to a third of its lease. | Coordinators pool it until it is saved. Only escalations must be recent. Its receipt still leaves the time to renew it on schedule. |
| Coordinators do not demote such an old copy. | Its provider has sent no later one, and demotion would invert the order of deadlines. |
| After three retries, one call follows every 7 to 14 s. | By then seven calls have gone to different coordinators. |
| A new owner gets the first call of such a renewal after 0 to 14 s. | Renewals that are under 10 s old do not wait, so a healthy handover is unchanged. |
| Headers are requested after 10 s, and then every 25 s. | A seat that names a later header still causes a request within 0.5 s. |
| The latest certificate of a coordinator is verified only at the end. | It only spares the escalation to predecessors. |

Leases of 60 s or less have almost no such period. The coalition's search found no exclusion in 3,000 seeds of each of its four sets of leases, which ran without the backoff of header requests.

## Measurement

The simulation with limited CPU time: 16 seats with 3 liars on 0.8 cores, and 1,500 providers with leases of 300 s that arrive within 18 s. CPU times are multiplied by 20 from 100 to 220 s,
which covers all first renewals. The baseline is the same build with `GetBackoffAge` returning 0.

| | No backoff | Records and calls back off | Headers too, seed 1 |
|---|---|---|---|
| Records signed from 130 to 230 s, seed 1 | 10,719 | 1,487 | |
| Submissions at members, seeds 1 to 3 | 37,704; 41,279; 39,299 | 23,677; 26,033; 24,745 | 23,382 |
| Header requests | 33,343; 35,068; 34,671 | 34,759; 35,382; 35,401 | 17,517 |
| Escalated calls at members | 458; 626; 81 | **784; 634; 127** | **653** |
| Seconds from 220 s to the last failed lookup, seed 1 | 21.5 | 20 | |
| Seconds from 220 s until no provider has waited 15 s for a receipt | 22; 22.5; 23.5 | **31; 35; 32.5** | **31** |

**Lookups recover no sooner in this model, and the last receipts arrive 10 s later**, because their providers poll less often. The gain is the load of a late cohort.
A provider that has reached its escalation costs as much as before, so this does not help a cohort that stays down for over 75 s.

## Rejected

| Option | Reason |
|---|---|
| Escalate the same record again, instead of a new one every 12 s | Members hold only recent records, and the bound on due writes and the proof of the flag rely on that. It would save a signature check per member, but no call. |
| A wider jitter, to flatten the renewals of a crowd | See below. |

A crowd that registers for 230 s has twice as many providers in one part of the 150 s period as in the rest. Only a jitter as wide as the period removes that. A model of the renewal times alone reproduces the measured 1,020 and 770 per second:

| Age in s of the first renewal; of later ones | Peak / mean per second: 505 providers/s for 230 s | 714/s for 420 s, as in `meshwork-target` | Cost |
|---|---|---|---|
| **105 to 165; 135 to 165, as shipped** | 1,015 / 774 | 2,144 / 1,999 | |
| 100 to 165 for all | 1,010 / 877 | 2,398 / 2,263 | no gain: a renewal is due only from 100 s |
| 15 to 165; 135 to 165 | 797 / 774 | 2,038 / 1,999 | early renewals are not due, and add to the registrations |
| 100 to 225; 135 to 165 | 852 / 774 | 2,094 / 1,999 | a lease can have only 75 s left when an outage begins, and a redraw takes 2 minutes |
| 105 to 225; 135 to 225 | 719 / 645 | 1,771 / 1,666 | the same, for every renewal |
