# Recovery from CPU starvation: waivers

## Problem

After CPU starvation a cohort did not recover, because late receipts caused more work. The simulation now charges CPU
time, so the slow recovery replays from a seed: 28 to 40 s, with 2,800 to 5,800 escalations per second.

| loop | count |
|---|---|
| Providers retry refused escalations | 2,800/s in `starvation`, 25,000 to 30,000/s in `write-throughput` |
| Proposers open parallel rounds with duplicate batches | 8 rounds in 1 s |
| Renewals of 30 s leases escalate without any fault | 1,000 to 3,000/s |
| A stale copy yields no receipt; providers escalate to a sealed predecessor | observed, not counted |

## Decision

A quorum signs a waiver, which states that each signer holds a loss interval. The flag is then guaranteed, so providers
suspend escalation for 10 s. A member judges congestion only from its own queue wait, shed writes and stalls. Rounds are
serial only while escalations are waived and the CPU is saturated.

## Options that failed

| option | result |
|---|---|
| Slower or smaller samples, or release after 4 acknowledgements | Weakens the flag |
| A local leaky bucket without a certificate | Simulated recovery in 33 to 43 s |
| No renewal-only waivers | 25 s: first records reach their 45 s deadline |
| A queue wait of 5 ms as evidence of congestion | Members that share a core are always congested, and liars keep the flag set |
| A certificate gap of 4.5 s as evidence | 53 liars force the flag in 10 of 600 seeds |
| Always serial rounds | 337 renewals/s instead of 613 |
| Waiting for any open round | Liars block progress |

## Heuristics, each switched off

- Deleted without a loss: call replacement, overdue weights, compressed forwards, the delayed class, per-provider shares,
  demotion of new tickets, the received set and the drain bucket.
- Kept for a gain: the responder (longest save 8.1 s instead of 9.7 s). Tests fail without backlog fan-out, reordering,
  pass continuation or the header hint.
- Kept without a measured gain: the minimum refresh lead (a safety fix), provisional deferral, pacing by excess refusals
  and the eager re-offer.

## Results

AMD EPYC, with debug logging. No run had a violation.

| scenario | before | after |
|---|---|---|
| `starvation`, 2 cores, 24 busy loops | no recovery in 72 s, one run | 0 to 12 s; 10 of 12 runs within 10 s |
| The same with 60 loops, churn, or 30 s leases, one run each | | 12, 7, 7 s |
| The same across an epoch change, one run | | 42 s |
| Simulation | 28 to 40 s | 10 to 16 s; 12 to 28 s if liars acknowledge |
| `write-throughput` with 8,250 providers on 8 cores, three quarters of its need | | 41 to 53% of the usual saves |
| `growth` on 8 cores, 36% of its peak, intermediate build | | collapses at the split |

Handovers remain the limit. Each waiting provider makes a full pass over the successor before the successor can issue a
waiver, the import competes for the CPU, and an incomplete seal sets the flag until 15 s after the last waiver.

With 32 liars in 160 seats and no other fault, a median of 4% of the slots, and at most 9%, are waived or flagged (40 seeds).
The share is the same without liars. In the one seed traced, these were the first two slots after genesis.

## Audit

Two readers that did not write the code proved these faults. The results above precede the fixes. With them, the three seeds of
`TestStarvedCohortRecovers` recover in 11.5 to 13.5 s.

| fault | effect | fix |
|---|---|---|
| A waiver for renewals of the greatest age gets new signers | 9 complete checkpoints lack the provider | It must start before the scheduled escalation |
| A late renewal accepts a waiver for renewals | 6 | The same |
| A signer sheds the resumed call, and the provider has a quorum without it | 16 | After a waiver, passes repeat until every member has acknowledged |
| The resumed pass ends early because only the signers acknowledge | 16 | One acknowledgement releases the whole pass |
| Liars refuse a call just before a new cohort's seats start | the next pass misses their 6 s interval | Refusals slow no pass until 10 s after the activation |
| A signer restores a backup that precedes its waiver | it votes complete | The catch-up adopts the waivers of its quorum |
| A suspended provider polls for headers every 3.5 s | one miss exceeds the 6 s for discovery | It polls every 1.5 s |

| rejected fix | reason |
|---|---|
| Losses that continue a waiver last 15 s ([patch](longer-loss-after-waiver.patch)) | Two of three seeds recovered in 23 and 25 s instead of 12 and 13.5 s |
| Every restart backdates its watermark by the greatest age of a waiver | Not built: every restarted member would flag for 15 s |
| A member signs no waiver that starts before a watermark that it has logged | Not built: a member that becomes congested late could never sign |

## The price of the full pass

The last exclusion was closed by a [full pass after each waiver](loss-intervals.md). Separately, waivers for the initial registrations kept `peak-wan`
flagged: four alternating runs of 10 s were 35, 73, 100 and 83% complete. With no waiver from 5 s after an overload, all four were 100% complete.

Recovery of `starvation` in seconds; 72 means none. Only rows with the same machines are comparable.

| build | machines | recovery |
|---|---|---|
| the fixes above | A | 0 2 5 5 5 7 7 11 11 12 12 15 |
| + the 5 s limit | A | 0 0 0 1 2 3 6 8 8 10 11 12 |
| + the full pass | A | 0 0 0 2 7 7 7 11 15 19 31 40 |
| + a waiver lifetime of 9.5 s | A | 0 0 0 0 11 14 16 25 30 38 48 63 |
| the same without the 5 s limit | A | 0 0 0 0 0 1 2 5 6 9 14 72 |
| the same with the limit | B | 25 32 34 56 70 72 |
| with the limit only for changes (chosen) | B | 26 28 38 38 43 43 |
| the same | C | 12 14 48 64; eight runs on two machines were down before the fault, for a reason that we did not find |

The full pass restores part of the loop that waivers were meant to remove. [A later entry](waiver-renewal.md) keeps it, and makes it rare.

A lying proposer could give the members that are no coordinators a forged waiver, which they passed on in place of the valid one.
Every member now verifies it, at the cost of a pairing per waiver.
