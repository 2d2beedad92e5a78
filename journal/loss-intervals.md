# One model of loss for the degraded flag

## Problem

The flag's rules were spread over the mempool and the seat. A restart, a stall, a full pool, a refused escalation and a
handover each had separate state, and audits found exclusions where two of them overlapped.

## Decision

Package `protocol/cohort/overdue` holds timers for known writes and loss intervals for writes that a member may have
missed. Each of those events records a loss interval. [spec/flag.md](../spec/flag.md) has the rules and the proof.
`spec/flag.pml` checks three overlapping faults in 918,000 states, and fails without any one of 19 rules.

Two defects were fixed first:

- A fingerprint outlived its pooled write and suppressed a later copy. It is now deleted with the write.
- `Pool.Postpone` recorded unverified escalations, so forged ones affected the flag. It is deleted, and members verify
  escalations on arrival. The cost under `key-flood` was not measured at full size with this change.

The censorship search found a third: a queued request with unchanged content lost its renewal's escalation (seed 4638).

## Rejected

The figures come from a seeded model without CPU time or rounds, with 160 seats.

| design | why not |
|---|---|
| A tolerance of 16 missing providers per cohort | It captures a topic of 20. Its precondition costs only a flood of ten coordinators |
| Providers call three random members per second, and members flag after 15 s | Silent lapses in 373 of 3,000 schedules with a handover, and 2,058 with a restart |
| The same with one persisted 45 s timer per record, and leases of at least 240 s | The simplest design that held, about 1,000 lines less. It forbids documented leases, lets newcomers wait 170 s, and fails under handovers 30 s apart. It is the next candidate if audits keep finding exclusions |
| That design with its times scaled to short leases | A handover hides most 30 s leases for 10 s, and renewals of 60 s leases double |
| 6 of 12 coordinators attest that their queue is empty | At 20% liars they attest alone 1.9% of the time, and force a hot topic's flag 6% of the time |
| Inclusion lists | Decoys fill them, and a full batch excuses an omission |
| Flagging a high share of lapsed leases | 5 to 48 keys force it |
| A faster fence after half of the peers are lost | With 20% liars, that loss is indistinguishable from a directory outage behind a partition. It needs a liar bound of 25%, or gives up outages |

A second reader tested the sample of the pass that follows a waiver. With 53 silent liars, 54 signers and 53 members that refuse, its 12 calls
missed every signer in 2 of 400 seeds. Complete checkpoints then lacked the provider from 60 to 69 s after its first attempt.
A larger sample is no fix: if all honest members but one signer shed their calls, that signer alone completes a quorum. The pass now
calls every member after 500 ms, whatever its sample returned.
