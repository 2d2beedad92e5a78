# W5: members with a fast clock deleted their seat logs

Found by a model tester. Members that booted 2 h fast during a handover deleted their logs within 2 s, so the cohort could not seal.

**Cause.** The host got its first input before the clock was measured, and retirement by expiry trusted that time.

**Fix.** `member.driver` reads the time through `Clock.ReadVerifiedTime`, and gives the host no input without one. Requests are refused, and
a refused write counts as shed, so the flag covers it. Finished calls and disk writes wait. Timestamp requests are still answered.
That alone fails if the authorities are down and most members share one error, because they confirm it to each other. So
`seat.HasExpired` also requires a signed header that activates after the expiry.

**Rejected.** Letting requests wait for the clock: they would hold the handler slots that timestamp requests need in a common restart.

**Cost.** A seat starts one round trip later, or about 350 ms plus two round trips without authorities. It pauses as long at each new measurement.

**Test.** `TestMembersWithFastClocksKeepTheirLogs` (two and all four members) and `TestWholeNetworkRestartsWithoutAuthorities` fail at f1cdbf1.
`fast-clock-deletes-seat-log.mjs` failed for the tester, and passes: 75 of 75 lookups list the record.
