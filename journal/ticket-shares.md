# Sharing tickets among subnets

## Problem

A provider without a ticket sends no write, so no member flags its absence. An audit used that in two ways.

- Keys of 27 subnets took the whole pool of shared units in 46 s. Then 0 of 400 honest keys got a ticket for a new topic, and 100
  of 100 new attacker keys did.
- New tickets waited in one first-in, first-out queue per cohort. The hope was that this delays attackers and honest providers
  alike. It does not: the attackers take their tickets first and then fill the queue, so they hold the whole topic for up to 45 s.

Every limit was per key, and a key costs only a puzzle. The scarce thing is the *origin*: a subnet or an invitation.

## Decision

Protocol version 3 replaces the pool with three limits per origin.

| Resource | Rule |
|---|---|
| The network's units | An origin's limit shrinks with the square of the share that the others leave free. |
| A cohort's last tenth of units | Only origins with few units get them, up to 4 in that cohort, while the cohort waits for relief. |
| A cohort's queue | An origin with *n* waiting tickets gets another only if the queue is shorter than 600 ms / *n*. At first the rule was at most four. |

The ledger alone, with default parameters and 2,000 hosts (`share_test.go`). The last two rules were not measured apart.

| Attack | Version 2 | Version 3 |
|---|---|---|
| The audit's 27 subnets take all that they can; 400 honest keys then ask | all refused | all granted |
| 250 subnets | not run | all granted in the next block; 79% of the units are taken |
| One subnet, on a network of one cohort | 8 extra headers, 10 extra cohorts | none |
| 16,000 keys of 63 subnets flood one cohort for 0.5 s or 10 s; 400 honest keys then ask | all deferred | the last ticket is issued after at most 3.4 s |

So attackers still have an honest provider's share until its ticket is issued, but that is now less than the 10 s in which a saved
record may be invisible anyway.

A second audit filled the cohort instead. Four subnets took 167% of its capacity as released tickets, which cause no relief. When a
rotation was announced, which postpones any relief, they and 100 new subnets took the rest for a new topic. Honest claims waited for 17.5 s.
Each new subnet could take 16 of the last 819 units, so 52 were enough. With the limit of 4 per cohort, the honest claims are granted in the
next block.

## What remains, and its bound

`TestSmallSubnetsDelayTicketsOnlyUntilCohortIsRelieved` repeats the flood in every block, ahead of the honest claims.

| Subnets that fill the cohort, and that take its last units | Last honest grant and ticket, with four waiting tickets per origin | With the dynamic limit |
|---|---|---|
| 4 and 203, against one honest key | 0.5 and 0.5 s | the same |
| 4 and 205 | 17.5 and 21.5 s | 17.5 and 21.1 s |
| 250 and 410 | 29 and 33 s | 18 and 23.8 s |
| The 63 subnets above | 3.4 s | 2.5 s |

With four tickets each, 250 subnets refilled the relieved cohort within one block, so every further 205 subnets bought another relief's delay.
Now a long queue admits one ticket per origin, and *k* origins delay a ticket by at most 600 + 6*k* ms: 10 s take 1,570 subnets instead of 400.

The first delay cannot be removed by ordering. 205 subnets that each ask for one ticket look exactly like 205 honest ones, a ticket
cannot be revoked, and the cohort's limit bounds its handover. A subnet qualifies only while it holds at most 16 units, so it can take part
four times per ticket lifetime.

## Options that were only calculated

| Option | Fault |
|---|---|
| A fixed share per subnet | the number of honest subnets is unknown, and 1/share subnets exhaust it |
| A linear dynamic threshold | tickets cannot be revoked, so the free share falls exponentially: about 600 subnets leave less than one key's units, against 1,900 with the square |
| Refusing renewals above the fair share | it takes four hours to act, and lets a flood evict honest providers |
| A priority queue for small origins | issue times are fixed at the grant, so the two queues would double the rate that the cohort must save |

## Cost

A subnet holds at most 2,048 units beyond its keys' reserved ones, and [512 more for small hosts](bugs/a3-shared-ticket-units.md), where it could hold 65,536. Larger sites need an invitation, whose
limit grows with its key count. The version 2 rule stays in the code, because stored chains must replay.
