# Row 20: a restart or a new ticket starts a provider's 60 s again

Found by an earlier audit. These verdicts come from reading, except where a test is named.

| Situation | Verdict |
|---|---|
| A clean restart shortly before the lease ends | Fixed with [W21](w21-gap-after-restart.md): `TestCleanStopLeavesTimeForRestart`. |
| A crash shortly before the lease ends | Impossible without a new assumption. Until its first message, members cannot tell the provider from one that has left, and a flag for each of those would never end under churn. |
| The read of the own record waits up to 30 s in a gap | No complete result exists during the gap. A provider that starts in its last 30 s registers just after it, and is absent for those seconds, like any provider that has just started. Signing earlier would [undo later writes](../restore-during-gap.md). |
| A censored first record's ticket is replaced near a handover | Impossible without a new format. The successor receives the same bytes as from a newcomer, and flagging newcomers would let every flash crowd force the flag. An escalation would have to carry the previous ticket. It needs a ticket that expires within those 60 s, or a record that has outgrown it. |

**Test.** `TestKnownIssueRestartShortlyBeforeTheLeaseEndsLeavesAGap` is expected to fail. A provider that runs again 1 s before its lease ends is absent from
complete listings for 3 s. With 15 s left, it is in all of them.
