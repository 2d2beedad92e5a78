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
