# Escalations after a stall

With 5,000 peers and 16 cohorts on one busy machine, 26 of about 20,000 signed records were saved, and no lookup was
complete. The peers stayed at 20 cores until the run ended. In the profile, 21% of the time went to forwarding held writes and 16% to
verifying them. A cohort that stalls for 10 s makes every waiting provider escalate to 160 members, and each member forwarded
every write to 12 coordinators every few seconds. The remedy for censorship thus kept the overload alive.

| Option | Result |
|---|---|
| Forward to one coordinator per 250 ms instead of all | Built, and removed: with a steady flood of late renewals, the latest complete checkpoint aged to 25.5 s (limit 8 s). |
| Repeat escalations less often | Not built. A restarted member learns of waiting providers only from the repetition, so recovery would take as much longer. |
| Refuse escalations whenever the flag is already incomplete | Not built. Each refusal must prolong the flag, so a stream of due writes would hold it forever. |
| Refuse them only during a stall and 4 s after it, and forward nothing during a stall | Chosen. The flag already covers this period, and the provider's probing makes a refused escalation cost 12 calls instead of 160. |

The stall itself had two other causes, which were fixed at the same time: duplicate batches in a ramp of first records, and a
rate controller that took CPU delay for a slow uplink. The gain of this change alone was not measured.

Shedding must apply to escalations only. With that restriction, `withdrawal-wave` rose from 82% complete to 99.5 and 98.2%.

## Second attempt: count the datagrams

That was not enough. At full scale, nothing recovered after a stall of 90 s. The test case below is one cohort of 160 seats with 1,200
providers and 20% liars, on 4 cores of a busy machine, with 40% of the sockets cut off for 60 s. Each figure is from one run.

| Per waiting provider and second, during the stall | Before | After |
|---|---|---|
| write requests, with retransmissions | 10.5 | 1.6 |
| polls of held calls, and their replies | 3.9 | 0 |
| header requests | 1.6 | 1.4 |
| all datagrams of the network | 22 | 6.5 |

| Cause | Change | Its own gain |
|---|---|---|
| Each member sent each held write to 11 coordinators, which had it already: up to 7,680 signed messages/s per cohort | Offer fingerprints; send on request | At most 640 single datagrams/s, and 107 while no deadline is near (computed). In the model, a backlog of 2,000 forwards no entry. |
| A new record restarted every backoff, and the transport polled held calls | One backoff per write; no polls; probes before the first pass | the table above |
| After the heal, members accepted escalations after 4 s, because the state shows no backlog of first records | Refuse while the rate of refused probes shows a backlog | 11,000 to 14,000 write requests/s after the heal fell to about 2,000 |
| A saved provider that had signed a newer record escalated to everybody | Any member returns a receipt for an earlier copy | not measured alone |
| One shed message of any kind flagged for 15 s | Flag only what a shed write can hide | `withdrawal-wave` on 4 cores: 31 incomplete lookups, then none |
| Leases of 45 s escalated after 3.75 s, within the tail of normal receipts | The provider gets half of the spare time | not measured alone. The cost: 4,096 simultaneous late renewals of 60 s age the complete checkpoint to 7.5 s instead of 3 s. |
| Each member verified each escalation alone, with its ticket, and again in the batch | Verify once, late, in batches | not measured alone; it was 20% of the profile |

On 4 cores, that cohort cannot save its backlog within the run even without a storm. On 8 cores, with the changes to
the rounds of the same day, lookups were complete 22 s after the heal.

### Wrong guesses

- Two slots of refusals, extended while checkpoints save many late records, ended too early: slow rounds save little.
- The first offers took turns by count alone. With 49 decoys per harmful write, the complete checkpoint aged to 15 s. Overdue writes
  now get four times the offers, because decoys are saved before they are overdue: 6 s.
- Probing every 8 s with 2 s of margin was unsafe. An audit showed that a new record could abort a pass, so that the next one came after the
  flag had ended. A pass now survives a new record, and has 3 s.

### Rejected

| Option | Reason |
|---|---|
| A certificate with a quorum of incomplete flags as a promise that the flag lasts | A flag that is set only to keep the promise would renew it, and a stall has no certificates. |
| Escalations without acknowledgements | Half the datagrams, but a member drops one-way messages from unvalidated sources without a flag. |
| No repetition while sampled members still hold an earlier copy | A censor can save an older record, after which only the later copy is due. |
| Signed acknowledgements by coordinators, to escalate late with a backdated timer | Attackers get them from lying coordinators. |
| Spreading the first renewal over the whole period | It could supersede a record just after its receipt. |
| Fewer header requests in a stall | A provider must find a successor within 6 s. |

A cohort that certifies, but takes longer than the providers wait, still gets 160 calls per late write. In one run of `growth` on
24 saturated cores, that prolonged the overload for 60 s after the last arrival.

### Scenarios

These runs on a busy machine include other changes of the same day.

| Scenario | Cores | Complete lookups |
|---|---|---|
| `withdrawal-wave` | 4 | 25.8% before; 97.6 and 96.0% after, with no incomplete snapshot |
| `withdrawal-wave` | 8 | 100, 99.0 and 99.5% |
| `growth` | 24 | 66.8% halfway through this work; 99.88% at its end, with saves in p99 9.0 s and at most 3.8 Mbit/s |
