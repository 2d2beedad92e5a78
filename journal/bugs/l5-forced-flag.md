# Row 5: admitted keys force the incomplete flag

**Found by** an earlier audit. Lookups are then partial or refused. None is wrong.

| Situation | Longest time without a complete checkpoint, in the mempool's model (limit: 8 s) | Verdict |
|---|---|---|
| 900 keys with a lease, a change and a lapsed copy | 9 s | open |
| 8,192 first records with tickets obtained in advance | 10.5 s | impossible without a new feature |
| Twice `cohort_capacity` of changing short leases | 15 s with 4,096 leases of 60 s; 1.5 s with 2,048 of 30 s | impossible without a new feature |
| A lying coordinator and a 12 s backlog of 30 s leases | not run; it saves the lapsed copies of the first row | open |
| 10,000 escalations per 20 s from one address | not run | impossible without a new assumption |

- **Second and third row.** The flag is true: the lanes carry 120 kB/s, and a provider that is owed a listing is missing. A member cannot tell that provider from an honest one.
  Only more capacity, or tickets that limit when they are used, would end the backlog in time.
- **Last row.** A member that sheds an escalation unread must assume that it came from an honest provider behind the same address. Ignoring it would trade a refusal for a wrong answer.
- **First and fourth row.** The change replaces the pooled lease, whose timer remains. A pool that kept both could end the timer with 81 bytes. That was not tried.

**Test.** `TestKnownIssueAdmittedKeysForceTheFlag` in `mempool` has the first three rows, and is expected to fail.
