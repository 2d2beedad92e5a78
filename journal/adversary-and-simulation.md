# Liars as interceptors, and a simulation that assumes the strongest attacker

## Problem

Fault tests need liars that hold real keys, without fault branches in protocol code. Tests on real
sockets also reach few interleavings of restarts, seals and partitions, and cannot be replayed.

## Decisions

**Liars wrap an honest peer.** A rule edits one message at one of four stages and does no I/O, so the
same rules run on sockets and in the simulation. Filtering a peer's input makes the real code
certify censored states. Edited proposals have their own vote collector, so a member that wrongly
signed one would yield a real certificate. A second, lying implementation of the seat was not built:
it would have had to follow every protocol change.

**The monitor counts votes, not certificates.** A checkpoint is certified once honest votes plus all
liars make a quorum. That covers every policy of withholding or delaying certificates at once.

**The simulation keeps real signatures.** The guess was 2 to 3 CPU-seconds per seed, which would have
called for a fake signature scheme. With cohorts of mostly 4 to 8 seats it measured 1.2 s, and 1.8 s
after runs were lengthened to hold more generations. Default cohorts are out of reach: 18 runs with
160 seats were stopped unfinished after 4 CPU-minutes each.

## What was found

| finding | how | fix |
|---|---|---|
| After a mass restart, retired seats came back empty, caught up from each other, and voted for a second seal. No wrong answer followed. | 4 of the first 1,000 seeds | retirement is durable |
| Liars that store nothing propose an old state in every round, and each member replies with all that is missing: honest nodes sent 182 MB against 19 MB without liars (40 seats; the two runs had different layouts). | each behavior alone | replies hold at most 128 records |
| One proposer could take every base download of the members that it had left out, and so stall the cohort. | reading | one timer per proposer |
| A resent proposal was recomputed without limit. | reading | a budget per proposer, and a ban |
| A postdated record in an uncertified handover blocked a member's votes for 2 s. | reading | such records are skipped |
| An invalid decision, sent first, kept a forwarded seal from ordinary members. | reading | a ban; successors also poll proposers |
| Constant renewals could fill every proposal; a junk base caused a full download every 150 ms. | reading | a quota; backoff |
| A 1 MB request of CBOR nulls allocated 294 MB. | reading, then measured | `codec.List` |

Random seeds found one of these, and 12 s of fuzzing on each of 28 targets found none. The stalls
need a liar that combines several steps, and the simulation has no model of CPU time or bandwidth.
`flood_proposals` was written afterwards to exercise three of them. It stays out of `mix` because a
300-peer run used about 7 cores with it, against about 4 with other behaviors.

## Does the simulation detect defects?

`test/mutation` builds it with single defects. Six were detected at once, within the first 30 seeds.
A successor that issues receipts before the fence went undetected for 10 minutes of seeds: random
partitions almost never left a quorum of each generation on either side. After a fault was added
that cuts off one whole cohort, and reshuffles were made to prefer reachable peers, seed 96 detected it.
All nine defects are now detected within the first 45 seeds.

## Partial lookups at a handover with clocks 2 s apart

Of seeds 10,001 to 20,010 at commit cb28d64, none broke a safety invariant. One exceeded the
retirement timeout, because the poll interval had grown from 3 s to 8 s; the timeout now allows the
same 13 polls as before. Four reported `availability`. All four had honest clocks at both +1 s and -1 s,
a cohort of 4 or 5 with a liar, and a handover. Fast clocks seal 2 s before slow ones, and the first
shard round and root round can each wait 2 s again, so the last snapshot can become 8 s old.

Options, on 70 seeds of that worst case (about 12,300 lookups):

| option | snapshots older than 6 s | p99 age | failed seeds |
|---|---|---|---|
| none | 93 | 5.8 s | 0 |
| resend proposals every 200 ms, without backoff | 54 | 5.6 s | 0 |
| backdate by the duration of the previous turn | 69 | 5.7 s | 0 |
| an extra root turn when overdue reports arrive | 78 | 5.6 s | 0 |
| finish the unsealed turn after sealing | 127 | 6.2 s | 10 |
| the first three, and less backoff in seal polls | 33 | 5.4 s | 1 |

None removes the tail, and the backoffs exist to prevent collapse under load, so the protocol is
unchanged. The check was not relaxed, and a long sweep still reports such seeds.

At commit 5491d70, 10,000 seeds again had no safety violation and four of `availability`. One of them,
seed 14232, has exact clocks: 2 of 8 members were silent, and the one honest member that lacked the
seal blocked the quorum for seconds. Seal polls back off when they go unanswered, which silent liars
also cause. This is not fixed.

## Wrong guesses and failures

- Generations were first drawn from the same random stream as message delays. Runs that differed
  only in the liars' behavior then had different layouts, and their figures were not comparable.
- `garbage` could have flipped a bit in an address hint and so directed traffic out of the test
  network. It removes hints before it corrupts a response.
- 50% liars were expected to stop lookups. With `mix`, all of 4,769 samples were complete, because
  most behaviors still vote. Only a behavior that withholds votes shows the limit of one third.
- The first runs of each behavior shared a 32-core machine at a load average of 90 to 370, and were
  5% to 98% complete. A phase without any lying was 26% complete under such load, so those figures
  measure the machine. None of the runs had a violation.
- The second attempt gave each behavior its own 8-core machine, at 500 lookups/s after a 4 s
  warmup. That was undersized: about 5.6 cores in steady state, and 7 to 8 whenever lookups failed.
  Runs with 20% liars were 17% to 100% complete, and 95% with `rejoin_cycling`, which serves reads
  honestly. Once the CPU was saturated, retries doubled or tripled the bytes per lookup and kept it
  so. The attacker share stayed within 0.11 points throughout. The scenario now draws the same
  number of samples at 200 lookups/s.
- With ground keys, captures are not hypergeometric. Sampling is stratified by shard, so an attacker
  who crowds one prefix lowers the variance of its own count: z = -13 at 20% liars, and z = +17 at
  40%, where the mean is above 17 of 50. The checker reported the latter as a violation.
- At 200 lookups/s, 7 of 18 behaviors still missed 99.9% complete (97.5% to 99.6%). Every window below
  99.5% lay at the first of nine reshuffles, with up to 7.8 of 8 cores busy, and a run on another
  machine failed in the same window. The suspected trigger is that all providers register together,
  so their first renewals coincide with that handover. This was not confirmed.
