# Certified lanes

## Problem

The first rounds ([checkpoint-rounds.md](checkpoint-rounds.md), last in commit b662899) made a vote on an *uncertified*
proposal an obligation: every later proposal had to cover those records. One lying proposer could give each member
different or postdated records, which no honest proposal could cover. Its own proposals still passed. Honest leases then
expired, and a verified, complete sample was 50 of 50 attackers. The same trick prevented the seal. Each patch bounded
one way of loading members, and the next review found another, so the rounds were replaced.

Three further faults had other causes. A state travelled as one message, so 34 MB could not be handed over. A fence of
60% of one cohort could be broken by 43 liars. And nothing marked a snapshot as incomplete while renewals waited
([mempool.md](mempool.md), [fence.md](fence.md)).

In the new rounds a member's whole obligation is 12 integers, each backed by a certificate.

## Where the code departs from the paper design

| On paper | Built | Reason |
|---|---|---|
| Tickets are stored but not hashed; a member that cannot expand a renewal asks for it in full | States hold a hashed 9-byte grant, and no ticket | Unhashed tickets must be verified again after each transfer, or one lying page server makes a member ask for every batch in full. With grants, expansion depends only on the vector, and the fallback is gone. |
| A batch has at most 32 kB as sent | At most 56 kB uncompressed | A coordinator cannot replace a batch that it has sent. Providers could change their records through another lane, so that the pending batch no longer compresses and exceeds the limit for good. |
| A batch names its predecessor's digest | It does not | Each batch is stored with its own certificate, and a sequence has only one. |
| At most 1 MB per lane above the newest checkpoint | No such rule | A request's vector must end just before its batch, so each batch certificate is a checkpoint of the lane's earlier batches. |
| The lock is synced before each vote | The lock is not logged | Every restart rebuilds it from certificates. An idle slot needs no disk write. |
| Readers compare T with the seal order and the fence | Signers put a kind in the checkpoint | Seekers and providers need no knowledge of handovers. |
| A certificate is adequate if it covers the writes held 150 ms before one's turn | Before the slot | At 17 renewals per second, nearly every rank holds a newer write than the previous one. |
| Gaps of several imported seals: unspecified | The best single account | Their intersection is unsound: two seals can name the same missing records by different ancestors. |
| A gap closes one lease after the fence | And no earlier than 60 s after the first successor started | After an outage beyond the expiry, the first snapshot was otherwise complete and empty. |
| One import per lane and predecessor, at any time | Only until 20 s after the gap closed | See the findings below. |

## Messages and transfers

Votes and requests are one-way signed envelopes. A request can wait for its timestamp, a relay or a download, which a
call would do on a goroutine with a timer. The price is one Ed25519 signature and check per message, 6% of the profile below.

| Transfer | Outcome |
|---|---|
| Unverified pages from one server, checked at the end | Not built. A liar that drips pages holds up a fifth of the members, and a quorum needs 84% of the honest ones. |
| Walk the Merkle tries from the top | Not built. A few percent of random renewals change every page-sized subtree, and the tries do not hash grants. |
| A signed list of page hashes, with salted fingerprints of the entries held | Chosen. Any earlier copy serves as a base, and servers keep no state. After a prefetch, a successor fetched under 1% of a 1.5 MB state. |

The list must be computed for each checkpoint. I guessed 0.5 ms. Walking the tries took 1.3 ms at 2,500 records, 12% of
a loaded cohort's CPU time, nearly all of it cache misses. A flat array that follows the changed leaves replaced the walk.
Signing the list only in some slots would have been cheaper still, but the last checkpoint of a lost cohort could then
lack saved writes.

## Rounds per slot

A round costs each member about 6 ms whatever its batch, which is 0.6 cores per cohort for one round per slot. The
number of rounds therefore decides whether a registration ramp fits one machine. The table has votes per member and slot
from `BenchmarkCohort` with other rates: virtual time, 160 seats, a fifth silent, 80 ms, 5 Mbit/s.

| Change, cumulative | 33 first records/s | 120/s | p99 at 10/s |
|---|---|---|---|
| each write goes to one coordinator, which forwards it to all | 5 | 12 | 2.6 s |
| only the last of concurrent rounds gets a follow-up | 3.3 | | 3.2 s |
| the two relays of a member serve different groups | | | 3.1 s |
| *each write goes to three coordinators, as real providers do;* they share with the next three ranks and announce their batches' records | 4.3 | 11.3 | 3.2 s |
| a later rank follows up for a leader that does not; shorter waits for urgent writes | 4.3 | | 2.6 s |
| no follow-ups after three batches in a slot | 3.9 | 7.7 | |

Each p99 rests on 300 to 1,200 writes, so one slow round moves it.

What failed:

- **The benchmark's provider was too simple.** It submitted to one coordinator. I tuned a rule on it, that busy
  coordinators stop forwarding. Real providers submit to three or four, so the rule fired at 24 first records per second.
  Every lane then ran a round with the same writes. On sockets, 33 first records per second cost 5.4 cores, and
  scenarios with several cohorts ran out of CPU. Their providers then escalated to all members, and they never recovered.
- **No follow-ups whenever more than a batch is waiting.** It raised the 4.3 votes to 5.8, and was dropped.
- **Follow-ups by later ranks in any slot.** 6.4 votes. They now apply only to a slot with one batch.
- **Backing off by the number of rounds in flight.** Not built: three liars with open rounds would silence all backups.
  A coordinator judges congestion by its own rounds. I did not measure that rule alone.

## Long links

Probes have since replaced this mechanism ([round-pacing.md](round-pacing.md)).

All waits were first fixed, and tuned at 80 ms. On longer links the cohort then started more rounds the slower they
became. Coordinators now take the median round time of the last five coordinators, and scale their waits to it. Virtual time,
5 first records per second, votes per member and slot, repeats included:

| One-way delay | Fixed waits | Paced | p99, fixed | p99, paced |
|---|---|---|---|---|
| 40 ms | 2.7 | 2.7 | 2.5 s | 2.5 s |
| 40 to 200 ms | 5.2 | 2.2 | 3.2 s | 3.9 s |
| 40 to 460 ms | 15.3 | 2.2 | 4.5 s | 6.5 s |

The longer repeat delay hurt cohorts that need every honest vote under clock skew and loss: 27 of 90 simulated seeds had a
late receipt or a partial lookup, instead of 6. Rounds now repeat early once votes stop arriving. The table predates that change.

## Write latency and throughput

On a busy shared machine, with 160 seats, 80 ms and 20% liars:

- `scenarios/write-latency.json` gave a p99 of 3.4 s, then 2.7 s with follow-ups by later ranks, then 3.1 s with pacing.
  Each is one run of about 430 writes. A run on the starved machine left 32 writes unsaved.
- `scenarios/write-throughput.json` saved about 500 writes per second for 90 s, within 3.4 Mbit/s per peer and on 19
  cores. It then stopped saving for its last seconds. I did not find the cause. An earlier version with twice the ramp rate collapsed at 290 per second.

In virtual time, `BenchmarkCohort` saves 500 renewals per second within 3.9 Mbit/s, with a p99 of 4.3 s. With a handover
it needs 4.6 Mbit/s and 11.8 s. Claims were at first honoured only for records under 4 s old, so that liars could not
reserve a write. The backlog after a handover then filled the lanes with duplicates: 16.7 s. Claims now bind their coordinator instead.

`scenarios/withdrawal-wave.json` was 100% complete right after the switch. Later runs gave 74% on the starved machine,
and 92%. A build whose members ignore shed requests gave 98.9%, with no incomplete snapshot. Members flag checkpoints
after shedding any control request, because it may have been an escalation. A separate method for escalations would let them tell the difference.

## Background cost

`scenarios/background.json`, cores of all peer processes, alternating on an otherwise idle 32-core machine. The host
delayed the first three runs.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| d8e7626 | 1.46 | 1.17 | 0.85 |
| lanes at 5e328cc, before the flat array | 1.59 | 1.22 | 1.18 |
| d8e7626, second series, all runs delayed by the host | 1.44 | 1.03 | 1.33 |
| lanes at 1a77d8f, second series | 1.29 | 1.42 | 1.21 |

The second series is too noisy to show the flat array's gain. In undisturbed runs, lanes cost more than the old rounds. Those verified a certificate only when they served it. Now every member needs
each batch's certificate before its next vote. The profile had 18% in that pairing, 12% in the page list, 12% in batches,
4% in votes, and about 35% in the runtime, the network and the disk. The busiest peer's egress fell from 0.9 to 0.4 Mbit/s.

## Findings of reviews

Neither the model-written audit nor my own second reading found a fault in locks, votes, restarts, seals or gaps. Both found costs
that a liar could impose.

| Attack | Effect | Fix |
|---|---|---|
| Ask for lane statuses, provoke refusals, or pad requests for relaying | by calculation, more than a member's uplink | a budget per sender; relayed copies yield to votes |
| Propose invalid fences | by calculation, more than a core | proofs count against the verification budget |
| Import a seal minutes after the handover, without the other coordinators | they download the whole state; the snapshot age reached 14.8 s | late imports are refused |
| Certify renewals of long records with a bare quorum | 53 members fetch 48 kB each from the next coordinator: 4.7 s of its uplink | they ask the signers first |

Refusing late imports has a price: an honest coordinator that is cut off for 20 s with an uncertified import cannot
append to its lane again. The lane that closed the gap is never affected.
