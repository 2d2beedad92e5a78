# The hold: safe in a model, and no faster than two small fixes

## Problem

After [cheap lateness and longer refusals](congestion.md), `starvation.json` took 33 to 125 s to recover, 67 s or more across a handover, and one run in six never did.
The next candidate was a *hold*: a cohort with a backlog certifies an end time in its state, flags every checkpoint before it, and providers that have the certificate stop escalating.
**It is not built.** This entry has what the cohort waits for, the hold's model and its best case, and what was built instead.

Real runs used two cores of a shared Xeon with AVX-512 IFMA, no steal time and a busy disk, with 24 busy loops per core for 30 s. The handover came 5 to 20 s after their end.
Temporary logging recorded each round, one member's reasons for its flag, and the calls per second.

## What the cohort waits for

| Phase, from the end of the starvation | No handover | With a handover | Why |
|---|---|---|---|
| until the successor has imported a seal | | 22 to 33 s | 12,000 to 22,000 requests per second, against 400 in a healthy cohort. Seals and imports miss their voting window. |
| saving the backlog | 11 to 21 s | 12 to 16 s | Both cores are busy, half of the time with probes. Parallel batches repeat writes, and a lying rank 0 idles serial rounds for 3 s. |
| the flag after the last write | 15 to 19 s | 17 to 18 s | Refusals end 3 to 7 s after the probes, and members then account for unknown providers for 10 s. |

The third row is the flag's guarantee, and a healthy handover alone saturates these cores for 12 s. So 30 s needs a backlog that is saved within 13 s, and no design here reaches it across a handover.

**Why a run never recovered.** It was not the escalations. In the traced run the backlog was saved after 50 s, and then 11 coordinators started rounds within one second, all with the next slot's timestamp.
A cohort counted as lacking spare signers unless a recent certificate was *complete*, which holds for every flagged cohort. Its late backups then take the next slot's timestamp. Members hold such
requests, so every probe finds them idle, and they process all at once. Those rounds took up to 6 s, renewals were late again, and the flag that caused it continued. Members also sent every vote twice.

## Built

| Change | Its own gain |
|---|---|
| A certificate with over f flags counts its spare signers too | Early rounds in four slots of a flagged cohort of 19: 29 before, 0 after. In real runs, at most 3 for one slot, against 4, 6 and 11. |
| A backup with a late timer starts no second round for the next slot | A cohort of 19 without spare signers, eight slots: 27 early rounds before, 11 after. Not resolved in real runs. |
| A replaced seat answers an escalation with its seal, which ends the provider's calls to that cohort | One reply and one pairing instead of 107 replies. An idealized version took the simulation from 77 to 60 s, and from 399,000 to 266,000 escalations. Real runs show no gain of its own: their seal is itself late. |

No rule of a member's flag changed. The first two only decide when an honest coordinator proposes. A seal is a quorum's signed statement of what the provider
otherwise collects unsigned from a quorum. Liars can withhold it, which leaves the old rule, or forge it, which costs the provider one pairing per call.

Seconds from the end of the starvation to the last failed lookup. The builds ran one after the other, not alternately, and the last row shared its cores with tests at idle priority. No run had a violation.

| Build | No handover | With a handover |
|---|---|---|
| 2f01e24c | 52, 36 | 60, over 90 (the end of the run), and one run without a failure |
| with the first and the third change | 39 | 60 |
| with all three | 31 | 63 |
| with the changes below, and with redraws, which also omit a replaced cohort's informed seats | 32, 24, 27, and one run without a failure | 55, 52, 59, 47 |

**The aim of 30 s is met in three of those four runs without a handover, and in none with one.** Twelve runs without a lasting outage are too few to show that none remains.

`write-collapse.json` on four cores, for 105 s: every lookup was complete, and 39 of 10,349 records were *unsaved*. That figure counts records that their provider signed again after 12 s without a receipt, not lost providers.
All 104 repeated signatures followed records of the first 10 s or earlier, the end of the burst. The 414 of an earlier run are probably a longer such backlog; we did not examine that run.

## The hold

[spec/hold.pml](../spec/hold.pml) allows any number of holds, refusals, restarts and handovers in any order, and finds no exclusion in 300,000 states. Each of its ten rules has a mutant that fails. All take 8 CPU-seconds.
It follows one member in ticks of 5 s, so it says nothing about probes or clock errors.

The first sketch escalated to successors as usual. That is the very burst in the first row above, so the model lets a provider omit those passes too. This needed two more rules:

| Counterexample | Rule |
|---|---|
| The successor gets no seal, and so no hold. The provider's final pass arrives 45 s after the activation, the gap closes at 60 s, and the new timer runs for 46 s. | A successor with a gap assumes a full hold. |
| A cohort that missed its replacement keeps renewing the hold, and the provider never calls the successor. | A hold spares only cohorts that activate after its certificate. |

**A saturated cohort cannot be relied on to certify one.** In four runs with a handover, no batch was certified for 12, 17, 19 and at least 26 s, starting at most 5 s after the starvation. Three had one just before, which could have carried a hold.

[hold-ideal.patch](hold-ideal.patch) gives the simulation a best case: evidence is free, any certificate can carry it, and all providers learn of it at once.
With 160 seats, 32 liars that acknowledge, 720 providers, two modelled cores and a slowdown of 25 for 30 s, three seeds recover after:

| Seconds; thousands of escalations | No handover | A handover 10 s later |
|---|---|---|
| before | 30.5, 29, 30.5; 102 to 221 | 77, 80, 77; 399 to 505 |
| the three changes above | 29, 29, 27.5; 101 to 220 | 71, 57.5, 60.5; 296 to 366 |
| those and the ideal hold | 65, 65, 64; 95 to 180 | 65, 65.5, 65; 95 to 142 |

The hold removes two thirds of a handover's calls, but its own 60 s then outlast the recovery. It doubles the common case for no gain in the other, and would add a batch entry, a checkpoint field and a provider state.
It is worth another look only for overloads that last much longer than the hold.

## Tried, or rejected

| Option | Result |
|---|---|
| A first pass of 32 probes that calls everyone after 7 acknowledgements, instead of 12 and 1 | By the hypergeometric distribution it is late less often (4e-10 against 7e-7; at worst 0.1% against 0.6%), and costs 48 calls instead of 120 if a tenth acknowledges. In two real runs the first write was saved after 27 s, as without it: later passes took the time. It also costs an outage 20 more calls per provider. |
| A gradual first pass to a successor | Simulation: 55 and 56 s against 60 and 48 s. It would also need a longer flag after every seal with a single flag, which liars can force. |
| That, and probes every 7 s from the start | 45.5 and 52.5 s. Unsafe: a member whose seat starts late accounts for only 6 s. |
| Not built: probes that wait for the member's disk | While the shared disk stalled, pings stayed fast and backups ran four rounds per slot, at 1.5 times the CPU time. |

Wrong guesses: that the handover's calls to the *replaced* cohort were the loop (they are in the simulation, whose liars all acknowledge), and that a run which never recovers must be saturated by escalations.

## The CPU time of a renewal

160 seats without liars, 720 providers with 60 s leases, 30 s, single runs. A renewal's cost is the peers' CPU time above that of an idle cohort, providers included.

| Build | Idle, cores | 24 renewals/s | ms per renewal |
|---|---|---|---|
| cdaa3aa | 0.33 | 1.01 | 28 |
| 2f01e24c, the 20 s before a disk stall | not measured; 0.29 assumed | 0.62 | 14 |
| the same rules, with one coordinator that added six rounds | 0.29 | 0.71 | 18 |
| now, the 20 s before a disk stall | 0.29 assumed | 0.62 | 14 |
| now, `write-collapse.json` after its burst | 0.29 assumed | 1.43 at 100 renewals/s | 11 |

**Earlier work had halved it; the two changes below are too small for these runs to resolve.** Processors without AVX-512 IFMA were not measured, and need about 5 ms more by the earlier benchmark.

| Work | Count | Floor | Share of the peers |
|---|---|---|---|
| Certificate checks at members | 1 per seat and round; 1.0 to 1.3 rounds per slot | 1 per slot | 32% |
| Record checks | 1 per seat and renewal | the same | 13% |
| Votes: the signature, the inventory and the log | 1 per seat and round | the same | 12% |
| Ed25519 checks of messages | 4 per seat and round | 3 | 6% |
| Expanding and merging entries | 1 per seat and renewal | the same | 6% |
| Submissions; the provider's receipt | 3.3; 1 per renewal | 3; 1 | 3%; 3% |
| Garbage collection and allocation | | | 8% |

Only the rounds were above their floor. One coordinator kept adding a round for 4 to 11 renewals. We did not log its clock, but one that is 300 ms behind reproduces that: it shares its last writes too late, and then finds them missing.
A renewal with time to spare now justifies a further round only if it arrived half a second earlier. In the test, that coordinator adds no round instead of one per slot. The round was 3 ms per renewal.
A lying rank 0 can delay the renewals of that half second by one more slot.

The cofactorless kernel decompressed the generator and built tables for it and for R in every call. Without that, 40 signatures take 547 to 568 µs instead of 589 to 606, in six alternating pairs.

## Checks

| Check | Result |
|---|---|
| The coalition's drawn plans, `small` | no violation in 3,000 seeds. They have unlimited CPU time. |
| `TestBacklogsBreakNoSafetyInvariant`, which overloads 16 seats with censorship, crashes and rollbacks | 391 of 400 seeds reach a backlog. None breaks a safety invariant; 13 miss the recovery deadline of 75 s. |
| Each new test of the rounds | fails without its change |
