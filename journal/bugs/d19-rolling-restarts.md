# D19: rolling restarts refused lookups for a minute

**Symptom.** One large run restarted an eighth of its peers at a time, after it had recovered from a larger crash. Nearly all lookups were refused
for a minute, first as `no_snapshot` and `stale`, with half of the cores idle. Two simpler variants passed. That run's logs were not available,
so the causes below reproduce its course, but are not proven to be its causes. No reproduction began with `no_snapshot`.

## Method

`virtualnet.NewWithLedger` runs the real authority and ledger in virtual time, with a block every 300 ms in place of consensus. A throwaway driver ran 64 whole peers,
all of them providers of one split topic, with two cohorts of 40 (13 may be absent), 20 ms of delay and cheap signatures. It restarted eight batches of 8, drew one
sample per second, and logged each cohort's voting members. Seeds chose notice or kill, the same or a new port, 1 to 20 s of downtime, an earlier crash of 0 to 50%, the epoch, the lease, and
0 or 10% silent peers. A schedule took about 30 CPU-seconds.

With pauses of at least 10 s, 12 of 13 random schedules passed. The other one killed the peers and changed their ports; see the last section. Otherwise failures needed a smaller margin:

| Schedule, with 5 s of downtime | Refused samples before | Fewest spare members | After | Time for all batches |
|---|---|---|---|---|
| notice; 40% had been down for an epoch; pause 3 s | 31, 32 | −4 | 0, 0, 0 | 70 s, now 125 to 134 s |
| notice; 22% silent; pause 10 s | 30, 46, 24, 42 | −1 to −5 | 0, 0, 0, 5 | 125 s, now 202 to 248 s |
| notice; 10% silent; no pause | not run | | 0, 0, 0, 0 | 96 to 103 s |
| kill; 40% had been down for an epoch; 10% silent; pause 3 s | 38, 31, 30, 31 | −6 to −8 | not changed | 64 s |

The 5 refusals followed a batch whose last members timed out after 27 s, in a cohort with three spare members. Five more random schedules with notice and a pause of 3 s passed after the fix.

## Causes

1. **Nobody knew a cohort's real margin.** The directory holds a departing member back only once a third of the seats have given notice or been silent for two
   check-in intervals. It does not count liars that withhold, members that are catching up, or members that flag. With 20% withholding, an eighth of the others
   makes 30%, and one of 16 cohorts of 160 then stalls with probability 95%.
2. **A crash concentrates the seats.** Cohorts that were drawn during it consist of the survivors, for up to an epoch after the others have returned. After a loss of 40%, a batch
   of an eighth of the peers holds 21% of those seats. Two batches that overlap by one catch-up are 42%; without the crash they are 25%, and pass.
3. **A restarted member of an idle cohort flagged for 15 s,** because it logs watermarks only with batches. It was then useless for 15 s instead of 6, and the manual allowed
   the next batch after 10. In the first row above no snapshot was stale: each batch was still flagging when the next one stopped, so one cohort was incomplete for 35 s.

## Fix

A stopping member [abstains in a trial slot](../../spec/protocol.md#shutdown), and stops once its cohorts certify that slot. This measures the margin, whatever consumes it. The abstention also
logs a watermark. No replicated rule changes, so it works in version 3 and beside older peers, which just stop without a trial.

| Option | Verdict |
|---|---|
| Compare the signers of the last certificate with the quorum | Not built. All members of a batch would see the same margin, and a round stops collecting 100 ms after its quorum. |
| Let the ledger count returning members as absent for 15 s | Not built. It still cannot see liars, and its remedy is a redraw of all cohorts. |
| Redraw when the roster has grown | Not built. It addresses only cause 2, and adds handovers to a recovery. |
| Abstain from the signal on, and vote again after a stall | Not built. Staggered trials would keep a cohort without margin stalled. Common trial slots cost it at most every third slot. |
| Trials without a survey | 5 of 7 members waited 27 s when a whole network stopped. Hence `is-stopping`. |

**Cost.** A shutdown takes up to three slots and a round longer. In a cohort without margin, every third certificate is 1.5 s late while a member waits.

**Tests.** `TestShutdownWaitsForAQuorumWithoutTheMember` fails without the trial, `TestIdleMemberDoesNotFlagAfterAShutdown` without the watermark, and
`TestShutdownOfTheWholeNetworkDoesNotWait` without the survey. `TestRollingRestartInterruptsNothing` (long; `-rolling-seeds N`) failed in 2 of 3 schedules without the trial, and in none of 13 with it.

## Three defects of the first version

| Defect | Evidence | Fix |
|---|---|---|
| A failed trial cost more than its slot. A round without a quorum blocks its coordinator for the 3 s of the voting window, and the retry of its batch can fall into the next trial. | Seat cluster of 7 without margin, a write every 0.7 s: the slowest receipt took 9.2 s instead of 1.8 s. With slots of 2 s, snapshots reached an age of 6.1 s, of 8 allowed. | The member votes after 1.5 s, and then stays. Receipts: 3.4 s. Age: 3.6 s. |
| The survey asked 4 members per known cohort, and filled up with contacts. It could count the member itself, a peer twice, and addresses that any peer had supplied. | Of 7 members, 5 stopped at once. In 3 of 6 runs some took that for the end of the network, and the cohort lost its quorum. | 16 distinct other members of the cohorts that need the peer. |
| An announced cohort certifies nothing, so each trial before its activation failed and halved the probability. | With a lead of 12 s, 2 of 6 runs missed the successor's first trials. | The first trial follows the handover. |

A late vote keeps the proof: a member leaves only on a certificate that it saw before its own vote, so the earliest such certificate has only signers that stay.
The price is that a cohort whose rounds take over 1.5 s passes no trial, so its members wait for the timeout. Moving the trial slot off the heartbeat slot alone made receipts slower (13 s).

Seconds from SIGTERM to exit, for 10 processes in one cohort on three shared cores, one run each, before these fixes:

| Case | Without trials | With trials |
|---|---|---|
| One node of a healthy network | 0.4 | 3.9 |
| All nodes and authorities at once | 3.1 | 4.0 |
| All other processes are dead | 3.1 | 4.1 |
| Half of the members died 1 s ago | 0.4 | 17.9 |
| One after another, after the authorities: slowest; sum | 3.1; 30 | 27.0; 75 |
| One after another: slowest; sum | 30; 134 | 30; 142 |

## Wrong guesses and what remains

- We suspected redraws by notice, missed headers and empty replicas. No failing schedule needed any of them. Split topics of 64 records hardly load a replica, though.
- Two runs of `cohortnet-bench` with 400 peers and 20% liars shared three cores, refused lookups before their first fault, and showed nothing. The liars in virtual time were only silent.
- Kills, and stops that time out, remain subject to the [limit on the rate](../../docs/operations.md#stopping-restarting-and-moving).
- By reading: in a cohort that imported a flagged seal, `InheritIncomplete` applies again after each restart, and flags for 4.5 s from the first vote. That also lasts
  until the rotation after a crash. A trial waits for it. Removing it needs a watermark that states whether it postdates the import.
- A member that returns on a new port is absent until a redraw, which needs a third of the seats lost. Killing and moving an eighth every 15 s jumped past that point, so a cohort could not seal,
  and 114 samples were refused until the run ended. Four such schedules with notice passed. A redraw after f/2 moves would probably help, but 20% liars could then force a draw every minute. Not built.
