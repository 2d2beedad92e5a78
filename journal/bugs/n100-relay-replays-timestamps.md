# N100: a relay could set a seeker's clock back

Found by a developer from reading, and shown in virtual time only. Without authorities, a relay left a synchronized clock 1.44 s slow, which returns expired leases.

**Cause.** All calls of a measurement shared a nonce, but each counted its round trip from its own start. A relay could fetch every member's timestamp
at the first call, and answer the later calls with them at once.

**Fix.** Each call has its own nonce. **Cost.** None.

**Test.** `TestRelayCannotAnswerLaterCallsWithEarlierTimestamps` fails without the fix.
