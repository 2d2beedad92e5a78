# New providers were missing from complete results at the target

## Problem

`meshwork-target` (4ef0c6e0, 240 machines, 300,000 providers) failed `excluded_provider` 15,573 times, from 299 s on. That counts shards of results, in the tallies of 7 machines.
From 220 to 280 s a burst had overloaded the network, and it had not recovered at 330 s. The analysis used the extracts of all machines, and the lookups of four.

## Who was missing

A provider can cause this failure only while it is running, but has no live saved record. From 200 to 334 s, 103 providers of all topics were in that state, 84 of them on the hot topic.

- All made their first registration, and began it between 228 and 263 s. No saved lease of a running provider lapsed in the measured interval.
- None signed a record in its first 56 s. Nine never signed one, and the other 94 did so after 57 to 104 s. Those ran on 79 machines, so no starved machine explains them.
- 91 got a receipt for their first record, after 1.0 to 9.8 s. The other three signed after the measured interval.

The first failure, in prefix `121` at 299 s, is provider `4497f7bd`. It began at 228.0 s, signed at 293.8 s and had its receipt at 296.9 s.
The checker required it from 288.0 s, and a complete result can use a snapshot that is 10 s old.

| Honest providers that began at | Count | Seconds to the first signature: p50 | p90 |
|---|---|---|---|
| 200 to 220 s | 280 | 1.5 | 2.2 |
| 220 to 240 s | 281 | 8.8 | 64.5 |
| 240 to 260 s | 268 | 44.3 | 68.2 |
| 260 to 280 s | 299 | 28.2 | 50.0 |
| 280 to 300 s | 282 | 17.2 | 37.1 |
| 300 to 320 s | 284 | 19.2 | 34.3 |

## Cause

A provider signs only with a ticket, and no member can flag a record that was never sent. [The guarantee](../docs/guarantees.md) therefore counts its 60 s from the ticket.
The checker [deliberately](history-checker.md) counts from the operator's call unless a fault is declared, and a burst is not a fault.
This is [the provider without a ticket](bugs/l11-provider-without-a-ticket.md), with a new trigger: honest overload.

**That they waited for tickets is inferred.** Histories record no ticket, and a signature also needs a clock, a header and a descriptor. A provider that had a ticket but no descriptor would be a breach of the guarantee, and the data cannot exclude one.
Three observations point to the authorities:

- The delay begins with the burst, in which first-time seekers rise from 1,250 to 6,250 per second and load the authorities.
- 14 of the 103 had been peers for over 12 minutes, so the join alone does not explain it.
- Renewals need a clock and a descriptor, but no authority. Of 102,556 that were signed from 240 to 300 s, 8 were more than 5 s behind their schedule, and none more than 9 s.

## Rejected explanations

| Explanation | Evidence |
|---|---|
| The renewal backoff | No missing provider was renewing. The slowest receipt of those renewals left 84 s of the lease. |
| The flag's scans, deferred writes or overlapping rounds | The shard counts of 119,079 complete lookups fail 8,299 times, in 770 lookups. If the 60 s of these providers count from their first signature, none fails. |
| The checker's shared baselines | The populations of 108 intervals from 295 to 330 s equal those computed provider by provider. |
| The compact extracts | Not compared with the histories. The second row uses the same extracts, and finds no count too low or too high. |

## Decision

Neither the product nor the checker changes, and the run counts as failed. Excusing the wait would hide that overload keeps new providers out.

Open: tickets must stay available while first-time seekers overload the authorities. A history event for each ticket would replace the inference above.
