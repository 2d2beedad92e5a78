# A flood of admitted keys

Each figure is from one run. Local runs had reserved cores of a busy 32-core Xeon machine.

## Problem

`key-flood` was 11% complete on 108 cores, at 420,000 submissions/s. That rate matches a backlog of all keys:
16,000 keys × 160 members × 2 / 12 s = 427,000. An unsaved record is signed again every 12 s, and each copy goes to all members twice:
from the flooder, and from the shipped escalation. Saved keys that renew send 43,000/s. The 300 honest providers hardly matter.

The backlog forms because the directory issued 800 tickets per second, and a cohort saves about 160 first records. Without any CPU
limit, the simulation flagged 35 s after the flood began. With one, the tenfold traffic also stops the rounds, so the backlog never ends.

## Decision

The ledger gives each new ticket an issue time in a queue per cohort. It counts the ticket at once, so it splits and relieves the cohort
before most writes arrive. A deferred claim gets a retry time, where it used to poll four authorities every 0.5 to 2 s.

Simulation with 16,000 keys and 20% liars. Traffic is that of the shipped escalations in the worst 10 s, divided by the cohort size.

| Seats | Tickets per second, burst | Escalations | Result |
|---|---|---|---|
| 16 | unlimited | 45 MB | flagged at 50.5 s |
| 16 | 200, 800 | 0.007 MB | no flag; the run ended at 73 s, because a cohort drew more than f liars |
| 40 | 200, 800 | 2.2 MB | no violation in 150 s |
| 160 | 167, 400 | 4.1 MB | no violation by 60 s, which covers four handovers; stopped there after 22 minutes |

Only the last row has the scenario's tactics. Handovers every 8 s still delay some writes beyond the escalation timeout.

The rate has a lower bound: a provider without a ticket sets no flag, and the checker counts its wait against the 60 s. In the ledger alone:

| Tickets per second, burst | Longest wait | Most tickets in 5 s |
|---|---|---|
| 200, 800 | 44 s | 3,618 |
| 167, 333 (chosen, with a burst of 400) | 42 s | 2,831 |
| 143, 286 | 49 s | 2,856 |
| 125, 250 | 55 s | 2,500 |

Pacing does not stop keys that collect their tickets first and then write at once.

## Real sockets: still a miss

| Keys | Seats | Cores | Build | Complete |
|---|---|---|---|---|
| 16,000 | 160 | 20, of which it got 12 to 18 | 635a366, 55 s | 24%; no write of the flood was saved |
| 6,000 | 25 | 12 | 200 tickets/s | none from 25 s on; 495 writes saved |
| 6,000 | 25 | 12 | and flooders in their own processes | 16.7%; 4,530 writes saved |
| 2,000 | 160 | 20 | the same, 130 s | 100%; attackers 20.02% of samples and 20.00% of providers; save p99 5.5 s |
| 16,000 | 160 | 96 on 12 machines, of which it got 68 | 0ab3c31, 200 tickets/s | 18% |

The fourth run stays below the ticket rate, so it measures costs and not the pacing. A first record took about 135 ms of CPU time over all
peers, a flooded renewal 80 ms, and the cohort with its lookups 2.3 cores. By extrapolation, the full scenario needs about 35 such cores
once all keys are saved, and 90 while they arrive. The last run collapsed at the second handover, when three cohorts imported their shards
and received 900 first records per second. The final rate and burst lower that peak; they were not run on sockets.

A packed machine does not recover from such a collapse, because each unsaved key floods five times as often as a saved one.
Tickets continue meanwhile, since the directory takes no input from cohorts.

## Wrong guesses and other options

- The providers' disk syncs were suspected of stalling the votes. The collapse was the same with data in memory.
- Members got 7% of the CPU time while they shared Go runtimes with the flooders. Separate processes gave them half, which was not enough.
- The flooder decoded each call on a goroutine of its own, which was 6% of the profile. It sends the same messages without that.
- Escalating only without a sign of progress was not built: liars can give that sign, and the flag needs every record at every honest member.
- A queue per topic would spare other topics the wait. It was not built, because a flood can use many topics.
