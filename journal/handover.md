# Handover

This entry describes protocol version 1, which [certified lanes](certified-lanes.md) replaced.

## Problem

Splits, merges and reshuffles move records between cohorts. Only one cohort may issue receipts for a
position at a time, no saved record may be lost, and lookups must stay complete although a snapshot is
fresh for only 8 s.

## Unit of handover

| Option | For | Against |
|---|---|---|
| An order per key range, with checkpoints that list their active ranges | a split touches only five cohorts | each cohort tracks several ranges in different phases, and seekers verify chains of orders |
| One header per generation, and every cohort seals | a seat has one layout for life; the header is the order | a split costs every cohort one more round |

We built the second and did not measure the first. Its cost showed when a topic grew quickly: three
generations followed each other 8 s apart, and the network ran about twice the normal number of turns
meanwhile. A peer that keeps its seat uses its own old state as the base, so it downloads almost nothing.

## Staying complete

On paper, a manifest restricted to its own generation fails. The last old manifest has shards up to 3 s
old at activation. The first new one needs a seal, an import and a round in the slowest of 16 cohorts,
then a root round and a replica update: about 5 s with lying coordinators. That leaves no margin.

Any prefix-free cover by fresh certified shards is a correct snapshot, whichever layout each comes from.
Old cohorts therefore report to the new root as well, and a manifest uses the parent's last proof until
all four children have one. A run with 3 splits, 1 merge, 6 epoch changes and 20% liars had only
complete lookups.

Successors poll for the seal rather than wait for a push. Polling needs no list of recipients and is also
the recovery path. It costs about 12 small requests per seat and generation.

## Clock skew and late imports

Four of 10,000 simulation seeds had a handover that outlasted the last snapshot. In three, proposers with fast clocks
waited up to 2 s for each vote, while the backups waited for them. In the fourth, an honest member imported the
seal seconds late. We took 400 new seeds without machine faults, two thirds of them with clocks up to 2 s apart, and
removed one change at a time:

| Variant | Seeds whose oldest snapshot passes 6 s | Unavailable (8 s) |
|---|---|---|
| all changes | 8 | 0 |
| timestamps not backdated to the quorum's clocks | 37 | 2 |
| sources polled at random, not by a permutation | 13 | 0 |
| vote requests repeated after 200 ms or half the turn's age, not 150 ms or a quarter | 13 | 0 |
| backups ignore reports that arrive during the round | 11 | 0 |

Only the first difference is clearly more than noise. Backdating a seal to before the handover was a mistake:
its voting window closed on fast members while slow ones had not yet begun.

A power loss at a handover, followed by another split, had taken over 19 s to recover. We had blamed the rule that gap lists
be equal. A trace showed instead that successors took 2 to 3 s to find each late seal, at one poll per second. With polls every
400 ms, three runs of that case on 500 peers recovered in 6.9 to 8.3 s.

## Placement

Hashing 16 shards onto 16 cohorts puts three on the busiest cohort in a typical draw, and a proposer's
egress grows with its cohort's write rate. Shards therefore follow their root round-robin.

## Gaps

The first design let a proposer claim more gaps than a member knew, since that only marks a checkpoint
incomplete. In a seal that is an attack: successors inherit the invented gap, its source has retired,
and they stay incomplete for the header lifetime plus a lease. Members now require exactly their own gaps.

Members can hold different fences of one source. A later date is safe, but a seal that always claimed
the latest date would restart the 10-minute wait in every 5-minute epoch. A seal claims the
proposer's own date, and moves it only while sealing fails.

## Restart

Merging a quorum's state is not enough. With four seats, A signs, is rolled back, and catches up from
seats that have not signed yet. B does the same. C then completes the certificate, and A, B and D can
certify a state without its records. A restarted seat therefore first waits until voting on anything
that it signed has ended: 3 s plus two clock allowances. This adds 5 s to recovery from a mass restart.

The first version asked all 160 members for their status every 1.5 s. With little CPU time to spare, a mass
restart had not recovered after 24 s. Queries now go out 16 at a time, plus one per reply, and the same
restart takes 11 s.

Simulation seeds 255, 472, 684 and 834 of the first version showed that a retired seat, whose log is
deleted, came back empty after a restart and voted for a second, empty seal. Retired seats are now listed
durably before their logs are deleted.
