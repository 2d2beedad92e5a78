# A specification, an adaptive coalition and a cheap simulation

## Problem

The first simulation passed 10,000 seeds of a protocol that a few liars could stall. Its liars edited single
messages, it had no bandwidth, and real signatures kept it to cohorts of mostly 4 to 8 seats. Random seeds found
one of the eight defects known then; reading found the rest. Commit b662899 has that simulation's journal.

## Decisions

**The coalition composes its own messages.** A strategy is data, so a search can mutate it, and the same code runs it
on sockets. Liars still wrap an honest peer for everything that the strategy does not replace.

**The monitor counts votes, not certificates.** A checkpoint is certified once honest votes plus all
liars make a quorum. That covers every policy of withholding certificates at once.

**Sweeps replace the signature schemes in a build overlay.** The shipped code has no switch that disables verification.
Substitute modules in a `go.work` file came first; the overlay shares its code with `test/mutation`. A 160-seat seed still
cost 3.3 CPU-seconds. Shared decoding, a cheap envelope digest and shorter plans for 19 of 20 seeds brought that to 1.4 to 2 s.

**`flood_proposals` stays out of `mix`.** On the old rounds, a 300-peer run used about 7 cores with it and 4 without.

## The search against the old rounds

Commit 3fc9655 has the search for the old rounds, which reverts the patch 3280240 in an overlay. Each search started from
20% silent liars, with 16 runs of 90 s per iteration.

| seats | seed | result |
|---|---|---|
| 10 | 3 | stall at iteration 4, snapshot age 46 s |
| 40 | 1 | stall at iteration 4, 69 s |
| 10 | 1 | stall at iteration 16, 40 s |
| 10 | 2 | nothing in 26 iterations |

The winning tactic sends each member a different postdated record after each seal proposal. The search was given no sequence,
but its actions were written with the defect reports in hand. It found no censorship.

On lanes, six searches of 40 iterations with 6 liars in 19 seats found no violation. Snapshots were at most 4.0 s old, and
honest traffic grew up to 8 times. `hide_batches` and `force_incomplete` come from those searches; `starve_members` was written by hand.

## Defects found in lanes

| found by | defect | outcome |
|---|---|---|
| Spin | A rolled-back witness signs a backdated fence | fixed |
| Spin | A rolled-back witness forgets its fence | it counts as faulty for that term |
| Spin | A late announcement of the successor delays the flag | reduced to 3 s |
| simulation | A saved write loses its timer, and an older vector is then complete | fixed |
| simulation | Deleting an expired record turns an overdue renewal into a change | fixed |
| simulation | A censor resets a renewal's timer by saving an old change | fixed |
| simulation | A successor's empty first checkpoint hides a stall | fixed |
| simulation | An inherited flag ends too early | fixed |
| simulation | A change replaces a held renewal before the import | fixed |
| simulation | The flag ends when a withheld renewal expires beside a change | fixed |
| simulation | A cohort that misses its successor's header is complete without the providers that have it | open |
| simulation | A provider's retries reach only silent liars | fixed |
| simulation | Manifest retransmissions congest 2 Mbit/s uplinks | reduced: 2 to 1 of 24 targeted seeds |
| simulation | Liars ask for each batch again and again | reduced: 15 to 9 of 60 targeted seeds |

The last figure is from `-profile limit -seeds 60` with this `-plan`:

```json
{"UplinkRate":250,"MaxLinkDelay":150,"MaxClockOffset":1000,"FaultCount":0,"LossRate":0.005,"Strategy":{"Vote":"content"}}
```

Pacing repeats by the observed round time counted clock differences as slowness. With 53 silent liars, 2% loss, 5 Mbit/s and
clocks 2 s apart, it raised the failures from 6 to 27 of 90 seeds. Repeating after 250 ms without a vote gave 15, and after 100 ms, 6.
Giving late rounds the next slot's timestamp gave 17, and was not kept.

All eight safety defects that the simulation found are in the flag. `flag.pml` models one write, so it misses the interaction
of a renewal with a change. More such defects are likelier there than anywhere else.

## Sweeps

Each profile ran once through its seeds while the code kept changing, so no commit has had 10,000 seeds.

| profile | commit | seeds | safety violations | `availability` or `recovery` |
|---|---|---|---|---|
| `fifth` | 233e618 | 3,600 | 0 | 0 |
| `fifth` | d50da28 | 2,200 | 0 | 1 |
| `fifth` | 345ff04 | 2,400 | 1 | 1 |
| `fifth` | dc0081d | 1,000 | 0 | 0 |
| `fifth` | 75229f3 | 800 | 1 | 0 |
| `fifth` | c69b111 | 800 | 0 | 1 |
| `fifth` | 16f6126 | 400 | 1 | 0 |
| `fifth` | 40ac7fd, from seed 20,001 | 1,500 | 0 | 0 |
| `limit` | 233e618 | 3,600 | 0 | 7 |
| `limit` | d50da28 | 2,200 | 0 | 7 |
| `limit` | 345ff04 | 2,200 | 0 | 5 |
| `limit` | dc0081d | 1,000 | 0 | 17 |
| `limit` | 75229f3 | 1,000 | 0 | 12 |
| `limit` | c69b111 | 600 | 0 | 2 |
| `limit` | 40ac7fd, from seed 20,001 | 1,100 | 0 | 2 |

Seed 6146 of `fifth` is the expired renewal above, and passes at 345ff04 with the fix applied. Seed 9432 at 75229f3 is the
missed header. The simulation only models the header cache, so real members may learn a header in more ways. Providers now also escalate
to a replaced cohort that they have used, until a quorum of it names a later header. The seed passes at 75229f3 with that change.

## Rounds that need every honest vote

Both violations in the first 1,000 or so seeds of `limit` from 20,001 at 635a366 (20754 and 20797) had the worst links. With this `-plan`, 12 of 150 seeds
failed at that commit, and 1 at 177c4b9:

```json
{"UplinkRate":250,"MaxLinkDelay":150,"LossRate":0.02,"FaultCount":0,"CohortCount":1,"CohortCapacity":4096,"SplitThreshold":2048,
 "EpochDuration":18000,"Duration":31000,"FloodKeyCount":0,"DestroysPeers":false}
```

A ninth of the members had two lying relays, and each attempt loses 4% of the votes. With clocks 2 s apart, all members vote during only 1 s,
which a backup with a slow clock misses. The table adds `"MaxClockOffset":1000`. It has 120 seeds per row, so a difference of a few failures is noise.

| Variant | Failures | Mean of each run's oldest snapshot, and of its longest save |
|---|---|---|
| before | 25 | 4.52 s, 10.4 s |
| all eight changes | 4 | 3.85 s, 8.7 s |
| without duplicate votes (kept) | 7 | 4.09 s, 9.3 s |
| without the next slot for late rounds (kept) | 7 | 4.01 s, 8.9 s |
| without duplicate repeats (kept) | 7 | 3.86 s, 8.9 s |
| without repeats from a quarter of the votes (kept) | 4 | 4.04 s, 8.6 s |
| without relays for short requests (dropped) | 4 | 3.82 s, 8.7 s |
| without a limit on batch copies for silent seats (dropped) | 5 | 3.83 s, 8.7 s |
| without sending batch copies before repeats (dropped) | 5 | 3.85 s, 8.5 s |

The eighth change, drawing relays from recent voters, alone gave 4 failures instead of 15 in 60 seeds. The kept ones gave 7 of 120 on a later base.
Liars can turn them off by certifying empty checkpoints with spare signers, so a late retry of a batch now takes the next slot regardless: 3 of 120.
Repeating beyond the coordinator's own voting window, tried together with more duplicates, gave 8 of 60 instead of 5.

In the remaining seeds a round takes 2 s, and a write meets a handover or refusals keep raising the vector. A longer voting window should help;
it was not tried, because the restart delay, the seal and the fence depend on it.

For `fifth`, 480 flood keys on 5 seats with the same delays and clocks failed in 1 of 30 seeds at 635a366, and in none at 177c4b9. The longest recovery
fell from 69 to 41 s. Backlogs drain faster since 975681f, but the cause of that gain was not isolated.

At 7786b0f, 600 seeds of each profile from seed 2,001 had no violation.
At 0623cbe, seeds 1 to 10,000 of `fifth` had none. Those of `limit` had nine late receipts, where we had estimated one:
524, 1440, 4888, 7627, 8524, 8790, 8962 and 9546 (`availability`), and 4894 (`recovery`).

## Real sockets

These are single runs on a shared, busy 32-core machine. None had a checker violation.

| scenario | complete | attacker share (population) | remark |
|---|---|---|---|
| `adaptive-liars` | 0.08% | | load average 175, before admission control in the transport |
| `adaptive-liars` at 188015b | 100.000% of 39,504 | 21.47% (21.45%) | 7.6 cores |
| `key-flood` | 7.2% | 19.96% (20.00%) | 22 cores, machine saturated |
| `key-flood` with 64 seats and keys that arrive over 100 s | 27.5% | | |

`key-flood` misses its target of 99.9%; [a later entry](key-flood.md) has the cause. One machine verifies each escalation 160 times, but it is not shown that CPU is the
only cause. A simulated flood of 16,000 keys on 20 seats timed out after 26 virtual seconds, with lookups still complete.

## Wrong guesses and failures

- The first exclusion monitor reported censorship on the old rounds. It had misjudged a backdated checkpoint.
- Three monitors were relaxed after false alarms: one past deadline is no busy loop, a provisional receipt ends a renewal's
  wait, and recovery after an expired header takes one more lease.
- Full disks no longer stall a cohort reliably, so the stale-snapshot mutant went undetected once. It now drops requests.
- `liars.json` ground its keys into one prefix, which changes the variance of captures: z = -13 at 20% liars and +17 at 40%.
  It no longer does. Its figures per behavior were not measured again on lanes.
- `garbage` could have flipped a bit in an address hint and so directed traffic out of the test network. It removes hints first.
