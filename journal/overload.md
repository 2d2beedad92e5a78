# Overload

The client side of this design has been replaced; see [request-engine.md](request-engine.md).

## Problem

Beyond its capacity the read path collapsed. `compare-saturation.json` was 44% complete at 3,005/s on 32 cores, and
a failing lookup moved three times the bytes of a successful one. Hedges, retries, sweeps and catch-up each had their own limit, and
nothing bounded their sum.

## One retry budget

Every request beyond a first attempt now draws on one token bucket per client, by the size of its response. Successes
refill it, so a recovery speeds up as TCP's slow start does. With record servers that are silent or overloaded, in
virtual time (`TestRetriesAddLittleToOverload`):

| Failing lookups of one client | Fetches before | After |
|---|---|---|
| 1 | 36 to 37 | at most 24 |
| 200 in 4 s | 7,314 to 7,400 | under 500 |

A seeker that asks rarely always has a full bucket, so the budget helps least there. A smaller bucket would refuse
lookups at high liar shares. The resolver's and the clock's retries have their own bounds and are not in the budget.

## CPU overload

In a busy Go process timers overtake the goroutines that read sockets, so hedges and retransmissions fire while
the reply is waiting. Both now yield once first. The duration of a yield also measures the run queue, which gives
admission control. Servers refuse reads that have waited 500 ms, by the kernel's timestamp.

`compare-saturation.json`, single runs. Its warmup consists of first lookups, which are what overloads it.

| Code | Machine | Lookups/s | Complete |
|---|---|---|---|
| 2f921a9 | 14 shared cores | 1,009 | 59% |
| bc8d343: budget, shedding, one admission probe at 250 ms, cheaper lookups | 14 shared cores | 1,009 | 95% |
| | 32 quiet cores | 3,506 | 93%, and 100% after 8 s |
| | 32 quiet cores | 4,521 | 6% |
| 0049ed4 and later: five probes at 50 to 100 ms, with backoff | 14 shared cores, 7 seeker processes | 2,005 | 87% |
| | 32 quiet cores, 16 seeker processes | 4,521 | 3% |
| feda0d8 and later: raced requests are retransmitted after 700 ms | 14 shared cores, 16 seeker processes | 2,006 | 24% |

## Authorities

30,500 peers on 12 cores left the authorities more than 5 s behind. They went on verifying check-ins whose senders had timed
out, and for a minute nearly all of 22,000 calls per second failed. They now shed check-ins as servers shed reads. A test covers the
shedding, but that run was not repeated, so the gain is not measured.

## Liar runs and CPU time

On 8-core virtual machines, 3 of the 20 liar runs had missed 99.9% (99.4, 98.5 and 95.1%), and 11 when another job shared the
machines. At 279cdbd those three behaviors completed 38, 0 and 52% on 4 cores and 100% on 9, so the cause was CPU time. The sweep
at b66aab1, on 8 cores each, was complete throughout. That is due to the machine rather than to a change of the code.

Likewise `faults.json` on 21 cores used all of them after its two restarts and took 17 and 18 s. On 32 cores it took 13 and
11 s, and 9 and 10 s in a later run that shared them with the test suite. With only those two faults on a quiet machine, 279cdbd and b66aab1 both took 7 to 10 s in three runs each.

## What failed

- **Overloaded servers still collapse.** With 7 seeker processes the seekers run short of CPU first, and shed load. With 16
  they take two thirds of the machine, and the peers' rounds are late. Shedding saves a server little, because a refusal
  costs the same system calls as an answer. A new seeker has no history from which to back off, and one whose clock
  check fails stays new.
- Dropping stale pin and clock requests in the read loop, without a goroutine or a reply, gave 10% instead of 24% in
  the last configuration. We removed it.
- Admission refused a lone `snapshot` command on a busy machine. It now applies only from 32 searches in the process.
- A lying server could replace a seeker's referrals unasked, and a sweep then spent the whole budget on false
  addresses. Sweeps now use only an authority's referrals, two per shard.
