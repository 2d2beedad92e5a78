# Starting 40,000 peers on real machines

The first runs of certified lanes on many machines failed before any lookup. Each machine had 3 cores, and its tunnel
carried about 15,000 packets per second. Counting packets by method showed more than CPU profiles did.

| Run | Result | Cause | Change |
|---|---|---|---|
| 16 cohorts on 90 cores, 80 first records/s | saves stopped within 30 s | 6 votes per seat and slot, then 125,000 forwards/s | backups wait for the observed round time; copies of a held write are paced |
| the same on 180 cores, with paced copies | every write saved | | |
| `meshwork-full` on 396 cores | about one provider in ten got a ticket | each waiting peer sent 2 check-ins and 0.9 header polls per second: 27,000 packets/s per authority | one backoff per authority across all attempts; no header polls without a ticket |
| the same, with the authorities on machines of 8 cores | tickets kept pace with 333 arrivals/s | | |

The first guess was that home links caused the first failure. It was the cost per packet. The second and the fourth run each
changed both code and hardware, so neither shows what the code gained alone.

Pacing the copies failed once: delaying a member's first copy by up to 11 s cut the backlog that a cohort clears in
time below 6,000 records. The first copy now leaves at once.

## Under load

Two runs on 126 machines reached 5,000 lookups/s. Neither had a violation, and both missed the completeness target.

| Build | Event | Result |
|---|---|---|
| about e7d933c | one-way partition for 20 s | no hot lookup was complete for 40 s; recovery took 48 s |
| about e7d933c | one region cut off for 90 s | no lookup was complete in the 140 s after the heal |
| 5538118, which lets a replaced cohort drain for longer | the same cut | no recovery in 95 s on the host that we watched, so the drain was not the cause, or not the only one |
| 5538118 | headers with a 17th cohort at 569 s, and with 64 instead of 16 hot shards at 659 s | 100% complete until 650 s, then 38 to 100% per 10 s; 94.6% overall |

The refusals began in the 10 s after the split header, which split all 16 shards at once. Bytes per lookup tripled, and the
machines ran out of CPU time. Our first guess was a leak, because the peers' heap had grown from 400 to 700 MiB per machine.
The provider count was constant, so we suspect that the split was unnecessary: tickets of departed providers count for 4 hours.

That suspicion was right; see [capacity](capacity.md). [cpu-quota.md](cpu-quota.md) covers CPU overload.

## Without the feedback loops

Eight cohorts of 25 seats on 4 cores reproduced the collapse with only 40 first records/s. Counting datagrams by method showed several
loops: repeated rounds, escalations, witness calls, header polls and seekers' retries. [Round pacing](round-pacing.md),
[escalations](escalation-storm.md), [the fence](fence.md) and [amplification](amplification.md) have the changes. The runs below measure them only together.

| Build | Network | Steady | One-way partition | Cut of 90 s |
|---|---|---|---|---|
| f9e15c5 | a quarter, on 30 machines | 100% for 100 s | recovery in 12 s | 45 s |
| 6289df9 | full, on 120 machines | 1 failure in 900 s | 15 s | 43 s |

In the smaller run certificates resumed at once, but each cohort saved its backlog at only 60 to 90 renewals/s, of a capacity of 500, and
the flag then lasted another 10 to 14 s. Claims by position and receipts for earlier copies, which followed, did not reach the target of 30 s.

Two failures remain unexplained. At 20,000 lookups/s the machines are saturated and the hot topic turns stale, while smaller topics stay
92% complete. In `growth-full` (6289df9) the growing topic is stale while it is unsplit and after the mass withdrawal, with CPU time to spare
at the start. Both suggest that replication falls behind when servers are busy with reads; we did not confirm that.

Settings of the runtime were no remedy. In single runs side by side on a busy machine, a timer slack of 1 ms saved 11% of the peers' CPU
time, since the runtime's monitor thread wakes after each call into the pairing library. With one thread per process, it raised the median
latency from 68 to 739 ms. Neither setting was adopted.
