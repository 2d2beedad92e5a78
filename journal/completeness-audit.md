# Possible wrong answers from two audits

Two audits listed six possible wrong answers, found by reading. Five had a test that failed before its fix.
All figures are in virtual time.

| Problem | Chosen | Rejected |
|---|---|---|
| An unban ended 592 s before a withdrawn record's expiry. | The ledger delays it until one longest lease after the last cohort that accepted the key. | Keeping banned records with weight 0 also keeps the flood that the ban should remove. |
| A seal with one true flag was inherited as complete. | Without a complete seal, the writes that wait at the handover are overdue. | Inheriting the whole flag lets one liar force it at each handover. |
| Kernel drops set no flag. | `SO_RXQ_OVFL` and arrival times give the time with a full buffer. | A count or a ratio of drops: one burst reaches either. |
| 2,048 chosen keys from 8 subnets closed a 256th of a topic. | The upper half of that shard's units is shared per subnet. A slot keeps its subnet when its key moves. | Deeper splits: choosing a position is much cheaper than the puzzle. |
| A change of a short lease was due only at its expiry, up to 65 s before the flag. | It is due 70 s before the expiry, as far as its units allow. | Telling the provider its stored record: it would keep an outdated address listed. |

A stale block time backdates a header. A late signature does that too, and handovers tolerate it: a seal covers
every receipt, and a successor treats the time since its activation as a stall. A lying proposer can still skip the
pause in draws after an outage, which costs availability.

## Forwarding order

With changes due earlier, 1,024 keys forced the flag in the mempool's model. My first guess was the rate of due
writes. The trace showed idle lanes instead: members tried the coordinators in one cyclic order, so the coordinator
after three liars received a third of all writes. Each write now has its own order.

| Keys, lease, period of changes | Oldest complete checkpoint: before | due earlier | and with random order |
|---|---|---|---|
| 1,024, 30 s, 10 s | 1.5 s | 19.5 s | 1.5 s |
| 1,536, 30 s, 10 s | 1.5 s | 88.5 s | 1.5 s |
| 2,048, 30 s, 10 s | 1.5 s | not run | 78 s |
| 3,072, 60 s, 15 s | 1.5 s | 15 s | 3 s |
| 3,000, 30 s, 30 s: the bytes of 1,000 long records | 30 s | 78 s | 1.5 s |
| 4,500, 30 s, 30 s | 73.5 s | 78 s | 1.5 s |

The third row is the cost: 115 kB/s exceeds nine lanes. It takes 8,192 units, with which long records always had that rate.

## Renewals with new tickets

1,024 long records, renewed late with a new ticket, left no complete snapshot for 5.5 s, because they travelled in full.
They now travel as a renewal and a ticket, and no snapshot is missing.
Multiplying a record's units for length and for lease would have charged for them instead. It would also raise
each key's reserved units from 4 to 16, so a quarter as many keys and subnets could fill a shard.
