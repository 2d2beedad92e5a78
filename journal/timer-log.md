# One timer log per provider

Five audits each found another complete snapshot that lacked an honest provider. The cause was the same each time. A timer belonged
to a pooled write, and every checkpoint reclassified, merged or dropped those writes. A censor chose the checkpoints, and so edited the timers.
Each fix added a field that carried time across one such edit: `wasOverdue`, `heldRenewal`, `reclassifiedAt`, `mayBeInherited`, `served`.

All figures are in virtual time, or computed where marked.

## Options

| Option | Result |
|---|---|
| Members refuse batch entries older than a few seconds | Not built. A liar certifies a fresh record and hides the certificate. A refused batch also closes an honest lane. |
| Providers sign only long leases until they have a receipt | Not built. The step to the short lease is again a change, and the first record outlives the requested lease. |
| One timer per key, which only a satisfying state resets | Not built. A late withdrawal needs the first arrival after it, and a 30 s lease the arrival of its own renewal. |
| Log every escalation, and compute the deadline from the log and the stored record | Chosen. The pooled writes now affect only availability. |

Two values still depend on history. `changedAt` gives a change more time, within a bound that follows from the log alone.
`overdueIssuedAt` only adds flags. The search passed 1,000 seeds without its exemption at the first run; 6 had failed before.

The exempted case was a true conflict. A 30 s lease lapses 20 s after it is signed, whoever signed it. Escalating it after 5 s instead of 10 s
leaves the cohort 11.75 s instead of 6.75 s; the wrong rule had left 27 s. With a lying coordinator and a backlog of 3,000 long leases, the oldest complete
checkpoint was then 33 s old. Serving short leases first brought that under the limit of 8 s. A backlog of the attacker's own short changes still forces the flag.

## Three former assumptions

| Exclusion | Chosen | Rejected |
|---|---|---|
| An attacker behind the provider's address spent its allowance with five forgeries per second. | Escalations have their own account without penalties, and wait behind other hosts' instead of being refused. A refusal counts as shed. | Counting the existing refusals: one burst of 333 requests per 10 s would hold a member's flag (computed). Accounts per port or key: the attacker has any number of ports, and can name the victim's key. |
| Many topics shared 1 Mbit/s. | They get the rate that they need, and start earlier by their queue time. | Refusing what the default budget cannot carry left 7 topics of the released 64. Members that relay an escalation amplify floods. Sharing one timer among a key's topics still needs a pass per cohort. |
| A cohort missed two handovers. | Providers trace all unexpired owners, unless a coordinator shows a certificate that is not provisional. | A hint in the acknowledgements arrives after the time to escalate. |

## What the stricter tests found

The search gained overloads, postponed verification, missed headers, calls that wait for the uplink, withheld receipts, announcements lost
per member, and a second certificate with the previous vector. Another test runs eight topics on one uplink, and tries every signed record at its lapse.

| Wrong answer | Found by | Fix |
|---|---|---|
| A receipt that was 13.5 s old ended the write, and the renewal got a new timeout. | 2 of 4,000 seeds | The write continues as that renewal. |
| A successor shed writes during its discovery period, and then saved a withheld record. | 1 of 1,500 | An overload extends that period. |
| A renewal reached the predecessor just after its seal, and the successor too late. | 1 of 12,000 | Its timer counts from the activation. |
| A 30 s lease looked for a successor only 250 ms before its escalation. | 1 of 1,500 | It looks 1 s before. |
| A queued call was too old to start a timer. | 1 of 1,500 | The limit includes one pass. |
| After a stall, lost acknowledgements delayed the next record by 7 s. | 1 of 20,000 | A new short lease is probed at once. |
| The acknowledgement of a change counted for the renewal, which then reached 99 of 160 members. | eight topics | It counts only for its own content. |
| Changes of 30 s leases waited too long behind their renewals. | eight topics | Such a lease reserves twice the uplink. |
| Without a quorum, a repeated pass delayed the next record by up to 3 s, which a restart's 15 s do not cover. | reading 240bc80 | Only unsent calls delay it. |

Seeds 20,000 to 50,000 found the late search for a successor twice more, for a renewal beside a change.

## The audit of this design

A reader who had not written it found these, each with a failing test.

| Problem | Fix | Rejected |
|---|---|---|
| A provider does not sign its ticket. A liar paired a renewal with the previous ticket, or saved a change with the next one, and the renewal counted as a change: 24 s. | Timers and kinds ignore tickets. The flood model now charges a renewal with another ticket as the seats do, not in full. | The highest grant per timer fixes only the first case. |
| A provisional receipt ended a renewal that a running predecessor never got. No seat lied. | It only defers the escalation to the successor. | |
| A successor's members lost their disks before its activation, and did not count as restarted: 57 s. | Their discovery period covers 15 s from the start of the process. | A full recovery would flag complete seals too. |
| Two requests missed a successor's header, and the write got a new hold time. | Requests every 1.5 s while members hold the write. Three misses now pass. | A longer inherited flag would prolong itself over short epochs. |
| Suspended members read the probes 18 s late. | A suspension of 3 s counts as an overload. | Inferring it from a gap in the certificates was a second mechanism, and the next reader found two cases in which the two did not compose. |
| In a cohort's first 30 s, 64 keys flagged half of the slots. | The exemption for changes applies from the import on. | |
| A provider with a quorum repeats a shed call only after 12 s, but the member waited for 10 s. | It waits for 15 s. | |
| A new overload replaced the one in which a postponed escalation had arrived. | The previous period is kept. | |
| A write that a restart had delayed counted as new in the next seal: 3 s. | A write from the discovery period is never new, and a seal within that period is flagged. | |
| A large change replaces a pooled short lease, whose timer remains. 900 keys left 6 of 30 slots without a complete snapshot, and 400 keys none. | None: it costs only availability. | |

## A third audit

Each of these had a test that failed before its fix. No reader has audited the fixes.

| Problem | Chosen |
|---|---|
| A third of a successor started without a log and then restarted. The watermark lost the inherited deadline for 21 s. | No watermark is logged for a write from that period. |
| A renewal that a stall had delayed flagged no seal, so the successor flagged its lapse three slots late. | A seal also covers the writes that arrived during the recovery. |
| A shed write that was reported 3 s late started a new overload period, which discarded the backdating: 42 s. | The period continues if the write can have arrived in it. Bursts 20 s apart now prolong it, instead of 15 s. |
