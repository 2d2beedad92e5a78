# H5: a network that shrank one node at a time stopped

- **Found by** a model tester.
- **Symptom.** After 9 of 12 nodes had left with notice, the directory drew no cohorts.
- **Cause.** The roster was compared with its size at the last planned rotation, which each early epoch postponed.
- **Fix.** From protocol version 3, hosts that leave with notice lower the expected size. Joins offset notices, so liars that leave and return repeatedly cannot
  hide a partition of the authorities.
- **Tests.** `TestRosterThatShrinksWithNoticeIsRedrawn` fails without the fix, and `TestRepeatedNoticesDoNotHideACollapseOfTheRoster` without the offset.
- **Reproduction.** `gradual-shrink-stalls.mjs` is recorded as failing at f1cdbf1, and passes (1 run).
- **Cost.** A rule of protocol version 3.
