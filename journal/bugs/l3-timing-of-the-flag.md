# Rows 3, 12, 21 and 23: the timing assumptions of the flag

**Found by** an earlier audit, from the documents. Rows 3, 12 and 21 also need a censor: every coordinator lies or is down.

A member that has not received an escalation cannot tell a censored provider from one that has left, and leases of departed providers lapse all the time. So the flag needs a bound on delivery.
Each rule for a loss that a member can see already flags it. To flag the others, members would have to flag every lapse.

| Row | Situation | Verdict |
|---|---|---|
| 3 | Loss before the socket, or delivery after 0.75 s | **Impossible without a bound on delivery**, as above. |
| 3 | Up to 2 s in a queue, or a suspension under 3 s | **Impossible to remove.** Any threshold leaves shorter delays, and a lower one makes ordinary load set the flag. The flag is late by that delay. |
| 3 | Receive-buffer drops on other systems than Linux | [Fixed](l3-receive-buffer-drops.md), but never run on those systems. |
| 12 | All 12 probes miss the honest third (0.6%) | **Impossible without sustaining overloads.** Only 107 calls are certain to reach an honest member, and silence or refusals are also what an overloaded cohort returns. The next pass probes 12 other members. Contradiction X3: the statement on crashes now has this exception. |
| 21 | A provider finds no successor within 6 s | **Impossible without a bound on that time.** The successor cannot tell the write from a new one, and to trust its issue time would let any key force the flag. |
| 21 | More than three missed handovers | **Not reproducible.** `TestCensorshipSearch` with `maxMissedCount` at 12 found no exclusion in 2,000 seeds. |
| 23 | The model permitted a flag 3 s late after a header with a lead of 3 s | **Not reproducible.** The model lacked the code's rule that such a renewal's timer counts from the activation. `spec/flag.pml` now has that rule and no allowance, and fails without the rule. |
| 23 | Outages under 10 s or 20 s are excused | As row 3: the provider's escalation is then not delivered in time. |
| 23 | The last three fixes had no audit or sweep | **Not reproducible.** A model read them again and found no exclusion. Nor did 10,000 seeds of `TestCensorshipSearch`, or 600 `fifth`, 600 `small` and 300 `limit` seeds of the simulation, or 500 `fifth` and 200 `limit` seeds under protocol version 2. |

**Cost.** None: no rule changed for these rows. [N40](n40-slow-path-misses-descriptor.md) fixes one cause of row 21.

**Test.** `TestKnownIssueLateOrLostEscalationDelaysTheFlag` shows the first row, and is expected to fail. With clocks 2 s apart, a delivery of 2.4 s makes the flag
1 s late, and one of 0.75 s does not. A loss of 15 s makes it 10 s late. Rows 12 and 21 have no test of their own.
