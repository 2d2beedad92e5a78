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

## A later audit

Each of these four had a test that failed before its fix.

| Problem | Chosen | Rejected |
|---|---|---|
| A censor saved a withheld withdrawal just after a handover. The provider's later record had not been due, so the seal was complete, and the successor gave it 23 s. | A change that waited at the handover is overdue once the successor's own batch replaces the stored record. | Flagging a seal for writes that are not due: a flood of those would flag each handover. Dating the wait from the withdrawal: any old withdrawal would force the flag. |
| Five lying first ranks in a row sent their manifest decisions only to the coordinators, and the topic became stale. | A silent first backup forwards the decision. The oldest served shard is then 5.6 s old. It costs one small message per member and slot. | A second proposal in each slot doubles the signatures. Asking a member lets lying members cause proposals. |
| Members accepted a manifest proposal with 60 kB after its DEFLATE stream. A relay sends 14 copies, and requests can have 2 MB. | A proposal may be barely longer than its decoded reports, and carries no decision. | A relay budget would have to admit the largest honest proposal. |
| A full ban list evicted a key within one lease of its ban, which is an early unban. | Such keys stay, and 64 further entries serve bans by ID. | Keeping them without a reserve delays the ban of a leaked key by a lease. |

The documented 90 s until the flag for a change above 400 bytes was obsolete: since members hold writes that are not due, it takes 60 s.

## The cases at a handover

Each of these four had a test that failed before its fix.

| Problem | Chosen | Rejected |
|---|---|---|
| A successor that was announced 3 s ahead saved a withheld withdrawal before the provider could find it. | Until 6 s after the announcement, a batched record that ends a listing and is 10 s old sets the flag. The predecessor's seals serve lookups meanwhile. | A longer lead slows every split, and a late signature can shorten any lead. |
| A liar hid a certified withdrawal until a complete seal was imported. Another liar imported a flagged seal with it, whose flags the complete seal cancelled. The waiting record then got 23 s. | An imported record counts as batched unless a direct predecessor's complete seal holds it. | Honouring the flags of every imported seal lets two liars make all waiting writes overdue at each handover. |
| A successor saved the expired first attempt of a change to a shorter lease. The waiting record became its renewal, and got a renewal's hold time: up to 11 complete checkpoints lacked the provider. | The rule for a batched record applies to every waiting write, not only to changes. | |
| A cohort that missed its replacement never heard from a provider that started later. All 40 checkpoints of the second minute were complete. | Before it escalates, a provider without a receipt from the owner looks up that owner's predecessor. It costs one header, one descriptor and about one call per member, paced by the replies. | Tracing only after a provisional receipt: a censor sends none. Tracing all unexpired ancestors costs up to 12 cohorts per escalation, so a cohort that misses two handovers remains an assumption. |

## A random search

Earlier cases were found by reading. `TestCensorshipSearch` instead runs the shipped provider and pools in cohorts of four, under random
requests, late saves, withheld receipts, stalls and handovers. At first it modelled no clock error, loss, restart, deletion or second seal.
It found an exclusion in 16 of 9,000 seeds, and in 4 of 24,000 after the first three fixes below. The last two rows came from reading.

| Problem | Chosen | Rejected |
|---|---|---|
| A provider changed to a 30 s lease and back. The second request passed for an early renewal and was not escalated, so 151 complete checkpoints lacked it once the censor saved the first. | Every unconfirmed request is escalated within 10 s. | |
| A receipt for a change ended the renewals of the previous content, although a later one was already signed. The censor saved that one: 141 checkpoints. | Such a receipt does not change what the provider renews. | Ignoring the receipts of abandoned changes too: nothing would renew them. |
| A new renewal replaced the expired one that had made a change overdue: 2 checkpoints. | The expired one stays. | |
| A censor saved an expired copy of a held change, which became a renewal with a new hold time. | Only the first 23 s as a change are exempt from that hold time. A backlog of changes can therefore force the flag after 27 s, not 47 s. | No exemption: a few keys could force the flag without any backlog. |
| With three contents waiting before a successor's import, the pool dropped the renewal. | Each request also signs the renewal again. | A third pooled content only moves the limit. |
| Changes every 5 s evicted the timers that followed a withheld withdrawal. | Twelve timers, of which the one with the closest neighbours is evicted. | Passing an evicted start time on to the next timer: one fast writer could keep it forever. |
| One key alternated between leases and withdrawals. The handover rule made its first lease overdue, and each later one inherited that: no complete checkpoint for 118.5 of 120 s, with honest coordinators. | A withdrawal of the overdue record ends that state. | |

The first two share a cause: the provider took its last receipt for the stored record, whereas any later record that it signed can be stored.
No single rule for the members' cases was found. Each trades the time until the flag against the cost of forcing it.

## A stricter search

The search exempted a provider for 60 s after each request, which neither the promise nor the checker does. It now owes a listing from the first
receipt, or 60 s after the first attempt, until a withdrawal or a restart. The lease must outlast the snapshot by 10 s, because a seeker
silently skips one that ends earlier. It also has clock errors, lost acknowledgements and announcements, restarts, deletion, late imports and
repeated seals. Before these fixes 55 of 1,000 seeds failed, not counting late seals. Each row has its own test.

| Problem | Chosen | Rejected |
|---|---|---|
| A second request abandoned a change that was stored without a receipt: 21 complete checkpoints. | One lease at a time. A request waits for the running write's receipt, so at most two contents can be stored, and both are renewed. This replaces signing the renewal again with each request. | Renewing every abandoned content has no bound. Keeping the members' timers lets one key force the flag. |
| A stored copy had no due renewal by its escalation age, after an early new signature or with a lease of 46 s: 2 checkpoints. | The provider signs a due renewal of every record that can be stored. | A shorter signing interval: each renewal voids the change's pending receipts. |
| An import after more than 30 s gave an overdue renewal a new hold time: 6.75 s. | Those 30 s count from the last gap. | |
| Sealed members restarted and lost their held writes. Their late seal was complete, and cancelled the flags of earlier ones. | No late seal counts as complete. | Flagging late seals would add the successor's fixed 4.5 s. |
| The recovery after a restart lasted exactly one signing interval, so a slower escalation got a new hold time: 32 checkpoints. | It includes the time for one pass. | |
| A recovery ended between the handover and the last readable seal, although a sealed member accepts no writes. | A seal judges the recovery at the handover. | A margin of two slots would let 8 s epochs prolong the flag. |
| A recent renewal bypassed the bound on a reclassified change's hold time. | The earlier of both times applies. | |

One case remained until [the timer log](timer-log.md), and the search exempted it: a censor saves an old change with a lease under 60 s, and the waiting copy gets a renewal's hold time.
Members cannot tell its provider from an attacker whose change waits in a backlog. Without that hold time, a backlog of 4 s would force the flag.

## The flag after a restart

The flag after a restart must outlast a provider's signing interval and one pass. With 15 s and 3 s that made 18 s, and a cohort of four that
needed its restarted member's vote lost complete listings (`TestMemberWithADamagedLogCatchesUpAndVotes`, 32 of 32 runs). Providers now sign
every 12 s, which restores 15 s. That alone raised the calls of a 90 s stall with acknowledging liars to 598, above the test's 550, because each
new record lets the liars acknowledge again. In a stall, a provider therefore calls last the seats that acknowledged its previous record.
The censorship search then passed 3,000 seeds.
