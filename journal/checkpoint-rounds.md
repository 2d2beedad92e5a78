# Checkpoint rounds

This entry describes protocol version 1, which [certified lanes](certified-lanes.md) replaced.

## Problem

A cohort of 160 must certify a fresh state every 1.5 s, while a fifth of its members and coordinators
lie. With 16 cohorts that is 1,700 votes per second before any lookup, so the cost of one idle round
sets the background load of the whole network.

## What a proposal carries

| Option | Outcome |
|---|---|
| A tree delta with explicit weights, deletions and manifests, which members validate | Designed, not built. It needs one check for each way to be wrong: weight, shard, cover, evidence. Tickets are not hashed, so a proposer could also replace a good ticket by garbage and poison later transfers. |
| The inputs only: base root, new registrations, shard proofs | Chosen. Members run the function that the proposer ran, so weights, placement and manifests are right by construction. |

Each trie node stores the interval in which its weights are right. Advancing a state to a timestamp
visits only the leaves that change.

## Backup proposers

The first version gave all 24 proposers a turn. Ranks above 4 were to stay silent if they had seen
any proposal recently, which was meant to prevent a storm. That guess was wrong: under overload
proposals are lost or arrive too old to count, so nobody has seen one. On four 8-core machines
(2,000 peers, 80 ms) a burst of descriptor downloads delayed the first rounds. One machine then
started 37 turns per second where 2.7 are normal, about 90% of its vote requests failed, and the
network never recovered, even with 100 lookups/s.

Changes, made together and so not measured apart:

- six turns per round instead of 24;
- a proposer whose turn failed takes almost no backup turns until it sees a certificate;
- votes are collected for 4 s instead of 2.5 s, and resends back off;
- an ordinary member gets each certificate from the proposer and one forwarder instead of three.

The next run started 0.9 to 1.2 turns per second and machine in steady state (0.9 is the minimum) and
refused no lookup on the machine that we inspected. It had 12 machines, so it is not a like-for-like
comparison.

A fault run then showed honest peers sending 30 to 62 Mbit/s while their cohort had no quorum: they
resent a full backlog to members that were catching up. Such members now say so, and a proposer that has
failed leaves its backlog out.

## Backlog after an outage

At full load (40,000 providers, 5,000 lookups/s, 48 machines) we cut off a third of the machines for 25 s.
No answer was wrong, but the hot topic was still unavailable when the run ended 160 s later.

We first blamed the write path, where we did find three faults:

- records that were signed but never certified accumulated, and every proposal had to repeat them;
- with a backlog no certificate was adequate, so every backup proposed;
- members kept states for 20 s, so after the outage they shared no base and downloaded whole shards.

We bounded the first, stopped the second, and kept one certified state in eight for 2 minutes. The next
run collapsed in the same way. Message counts then showed the larger cause, on the read path. A replica
dropped the records of every shard that went stale, and downloaded them again afterwards: 15 times the
normal bytes. Seekers that found replicas behind fell back to the direct sweep, with 13 rank requests
and 40 descriptor requests per lookup. The machines' links, about 250 Mbit/s each, never drained.
We made replicas keep those records, and seekers retry busy replicas instead of sweeping.

That collapsed too. Lagging replicas timed out rather than reporting overload, so seekers still swept. Hedged
delta downloads repeated all their pages, and proposals of 60 kB went to 160 members again and again. In the
fourth run, lagging replicas report overload and fetch three shards at a time, a hedge waits while pages
arrive, the fallback sweep asks four cohorts at a time, and proposals shrink to a third after a late
certificate. Lookups were complete 17.5 s after the partition healed. We did not measure the changes apart.

The first version of the adequacy shortcut trusted the proposal's own size. A liar could pad a proposal
and silence every backup, so it now applies only to a backup that has a backlog itself.

## Verifying certificates late

A profile of one machine attributed 22% of all CPU time to members verifying their own cohort's
certificates, and 15% to root members verifying shard certificates. The second is required before a vote.
The first matters only when the member serves the certificate, and replicas serve most reads.
Ordinary members now verify on first use, and once in 8 s to detect outages.

`BenchmarkIdleRound` (160 seats), alternating, on a busy shared machine:

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| verify on arrival | 307 ms | 331 ms | 323 ms |
| verify on use | 116 ms | 118 ms | 126 ms |

## What an independent review found

Seeded simulation found no wrong answer in its first 1,000 seeds. Reading the code found cheap ways
for one liar to stall a cohort, all from limits that were shared or missing:

| Attack | Fix |
|---|---|
| proposals with an unknown base take every download slot of a member | one timer per proposer |
| resending a large invalid proposal costs seconds of signature checks | a work budget per proposer, and a ban after one invalid signed message |
| a 300-byte proposal of the empty state makes each member reply with its whole state | replies hold a random window of 128 records |
| records dated 4 s ahead become obligations that no checkpoint can meet yet | uncertified transfers skip them |
| accomplices that renew every round fill every proposal | a quota for early replacements |
| 1 MB of empty CBOR elements allocates 294 MB | `codec.List` bounds memory by input size |
