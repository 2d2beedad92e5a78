# Proposal fan-out and transfer size

This entry describes protocol version 1, which [certified lanes](certified-lanes.md) replaced.

## Problem

No peer may send more than 5 Mbit/s in any 10 s. The busiest honest peer sent 23 Mbit/s under the full
load, 31 during a registration burst and 196 after faults. A proposer sent every registration to all
160 members, and sent the whole proposal again to each member that was not ready.

## Options

| Option | Outcome |
|---|---|
| A smaller quota per proposal | Not built. 5 Mbit/s allows about 47 new registrations per round, a third of the throughput. |
| Erasure-coded pieces that every member rebroadcasts | Not built: 25,600 packets per round. |
| Gossip registrations to all members, and propose their IDs | Not built. It loses batching, and costs packets even at low write rates. |
| One level of relays, used only beyond a budget | Chosen. Small proposals keep their single round trip. |
| Renewals as a difference from the base | Chosen. About 99% of writes are renewals. |
| Hand over records without tickets | Not built. Records must be proposed again when gap lists differ, and that needs the ticket. |

## Each change alone

Bytes in the in-process test cluster: 160 seats, a fifth of them silent, registrations of about 290 bytes.
These counts are deterministic.

| Change | Case | Without | With |
|---|---|---|---|
| relays | busiest seat, 144 new registrations | 6.64 MB | 1.99 MB |
| relays | all seats, the same case | 6.82 MB | 12.63 MB |
| relays | busiest seat, 25 new registrations | 1.17 MB | 1.17 MB |
| renewals of 110 bytes (now 81) | busiest seat, 25 renewals | 1.17 MB | 0.47 MB |
| stubs for records that a successor does not inherit | one transfer of a splitting shard of 2,048 | 592 kB | 252 kB |

Relays cost bytes in total, and one or two more round trips. A renewal also needs one signature check
instead of three, because its ticket is already verified. With all of these, `burst-splitting` fell from 31 to 5.7 Mbit/s.

## What failed

- **The next run gave 21 Mbit/s.** Proposers that had missed a relayed round were told what they lacked, and
  then sent all of it to every member. Proposers now get direct copies, a member keeps a decision until its base
  arrives, and a lagging proposer downloads the members' state instead.
- **Proposals above 64 KiB.** They travel on QUIC, so relayed copies arrived after the proposer had given up
  and sent direct ones: 12 Mbit/s in a one-cohort burst. Backups now stay below that size, and larger proposals
  wait 1 s for their relays. The same burst then gave 4.5 and 4.0 Mbit/s.
- **Relays only, with no direct fallback.** We removed the fallback to bound egress. A review showed that 53 liars
  who keep asking for the inputs are then drawn as relays again and again: no certificate for 14.6 s. The third
  delivery is direct again, whatever the budget, and the longest wait is 2.5 s.
- **One slot for deferred inputs per proposer.** Tickets are not hashed, so a liar can give some members a ticket
  that is about to expire, and they cannot expand a renewal. Replays of the honest proposal then spent its
  proposer's budget: no certificate for 30 s with 20% liars. Inputs now belong to the ballot, and replays are free.
- **A hard byte budget for transfers.** Not built. Requests for state are anonymous, so anyone could use it up and
  stall a handover. Requesters spread themselves over the members instead.

## Handover under CPU overload

Two cohorts of 2,500 records on 12 saturated cores downloaded 341 MB before a reshuffle, as expected, and 690 MB
in the 40 s after it. Bases had expired during slow downloads, so each poll became a full download. The first
download is now a state that all members keep for 2 minutes, a seat has one large download in flight, and the
lead time doubled to 60 s. We did not measure these three apart.

The first rule for choosing such states, `(root[0] + timestamp) % 8`, never selected one in an idle cohort whose
timestamps advance by exactly 1,500. A test found that; the rule is now every eighth round.
