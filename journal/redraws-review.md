# Review of the write path around redraws

We read the providers' outage rules, the seal in a reply, the new round rules, the prefetch and the cofactorless kernel against [the flag's argument](../spec/writes.md#the-flag).
Each fix has a test that failed before it. The provider's tests assert its calls, and the exclusion follows from the flag's argument: none of them runs the members.

## Fixed

| Fault | Effect | Fix |
|---|---|---|
| A coordinator delays a provisional receipt until the provider has withdrawn and advertised the same content again. | The provider submitted the withdrawn record, and deferred its escalation by 240 s. Censors could keep it out of complete snapshots once the gap closed. | Only a record of the running request defers anything. |
| A record of an earlier run overtakes a provisional one. | The same. | That discards the provisional receipt. |
| The renewal of a provisional first record was escalated with probes. | A 30 s lease has no time for them, so its flag could be one round trip late. | It counts as a renewal. |
| A backup with one late timer yielded to any seat's notice for the next slot. | Liars silenced all backups of a cohort without spare signers. With six consecutive lying coordinators of 19 seats, the snapshot aged to 12.4 s, against 5.0 s without the rule. | No backup yields in a stall: 6.5 s. |
| A successor waited 6 s for the seal of a predecessor that had stalled for minutes. | It certified empty states meanwhile, which seekers prefer to stale ones. That explains the empty samples at a redraw. | If 1 s of polls finds no seal and only checkpoints over 20 s old, it imports the latest. Four seats serve the records 1.25 s after their activation. |

The last two changes left the recovery from starvation equal in six simulated runs of 80 seats, with and without a handover.
A liar's old checkpoint is imported early only if no honest member answers a coordinator's polls within 1 s. The liar could propose the same import in its own lane.

The first two attempts at the liars' test passed without the fix. An honest rank 1 starts before 600 ms unless the lying rank 0 also announces a round for the current slot.

## No fault found

| Change | Reason |
|---|---|
| A seal ends an escalation | The provider checks its kind, cohort and signature. Over f honest members have then sealed, as with a quorum of informed seats. Earlier owners are traced separately. |
| Informed seats are omitted | To certify unflagged, f + 1 honest seats must have been informed and forgotten it. With the liars, those were already enough to end the escalation. |
| A provisional receipt defers the escalation to later owners too | A seal passes the record on. Without one, the gap outlasts the escalation and its hold time, with default parameters. |
| The grace period of renewals | It is a third of a slot, and ends several slots before the escalation. |
| The kernel | It adds the same three terms. The differential tests with torsion pass, and so did 71,000 fuzzed inputs. |

## A second reading

**A gap that ends before a renewal's timer** was suspected with a longest lease near 60 s: the successor lacks the stored record, and so uses the long timer. It excludes nobody.
`TestRenewalOfAHiddenRecordIsOverdueWhenItsGapExpires` runs 19 seats whose coordinators all censor the renewal, and fails without either of two existing rules:

| Case | Rule |
|---|---|
| One successor | Until the gap ends, `Pool.ObserveGap` makes a write overdue after 21 s, the least time from a punctual renewal's arrival to the deletion of its record. |
| A further handover, 13.5 s before the gap ends | A seal with a gap is not complete, so the writes that wait at that handover are overdue. |

We wrote a fix for the second case before we saw the test pass without it, and dropped it.

**The early import** was only read. A checkpoint import closes no gap, and a seal is still polled for and preferred, so a liar's old checkpoint loses no saved record. Only imported seals set the flag.
It uses up that lane's one checkpoint import; another lane can import a later one. The rules for yielding backups and for provisional receipts were read again without a finding.

## Not fixed

- Samples after a redraw are unbounded until the gap closes or settles: 11 minutes, [as specified](../spec/partial-samples.md#the-bound). Until then, liars can have kept a provider out whose renewal is not due yet.
- Yielding backups still propose no writes while liars hold rank 0, as in serial rounds.
- By reading: `complete_by` is too early after a loss of over 60%, because no seats are drawn then. It is also stated for a flag that has no outage behind it.

## Simulation

3,586 runs with new seeds broke no safety invariant. 2,710 of them had all fixes. No plan has the ledger's redraws, and none found the faults above.

| Plans | Runs | Other violations |
|---|---|---|
| `small` | 1,440 | Seed 91000828 does not recover from a flood of 600 keys within 75 s. Of 16 seeds of its plan, 3 fail now, and 1 before the reviewed changes. |
| `small` with lost peers and eight faults | 1,080 | none |
| `fifth` with ten seats | 260 | none |
| backlogs, with limited CPU time | 260 | 249 reach a backlog, and 3 miss the recovery deadline. |
| 26 searches of the coalition | about 546 | Seed 95000023 delays a receipt for 15.4 s at the fault limit. Over 40 seeds of its plan, the p99 is 6.8 s now and was 6.7 s before. |
