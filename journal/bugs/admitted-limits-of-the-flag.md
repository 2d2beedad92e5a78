# Two admitted limits of the flag

Both are unchanged. No fix was tried, for the reasons below.

**A censored change sets no flag while renewals of the old content are saved.** The change has no receipt, and its caller is told so. Complete results return the
latest saved record, so no promise about saved writes fails. A flag needs every change to be due, and the threshold for due changes is what bounds a cohort's work: any
key could then force the flag. The provider could instead stop renewing, which would end a saved registration.

**With `min_lease_ms` under 30 s, the flag is set at the expiry.** A seeker can use a snapshot for 10 s. To flag 10 s before the expiry, members must hold the renewal by then,
and renewal, escalation and hold time take 20 s. A shorter lease would be flagged in healthy networks, and one of 4 s at all times. Closing this needs fresher snapshots for short leases,
and a round takes 1.5 s with clocks 2 s apart.

`TestCensoredChangeOrWithdrawalIsFlagged` and `TestCensoredRenewalOfAShortLeaseIsFlaggedOneReadHorizonBeforeTheExpiry` show them as expected failures.
The first also shows that a censored withdrawal sets no flag.
