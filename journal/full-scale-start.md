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
