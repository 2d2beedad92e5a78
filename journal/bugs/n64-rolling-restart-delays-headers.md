# N64: a rolling restart of the authorities made lookups fail

**Found by** a model tester, as a result of the fix of W3. A header was published 9 to 31 s after its activation, and its cohort's lookups were refused for about 7 s.

**Cause.** A restarted authority withheld its signature for up to a check-in interval. Two others released the seed, and the draft, whose activation time is fixed, lacked its third signature.

**Fix.**
- A restore leaves a pause between blocks. If the chain has had none of over 5 s for a check-in interval, the peers have had their time with the running authorities, so a restarted one does not wait.
- An authority that does wait signs a draft that f+1 others have signed. An honest one of them had a confirmed ledger, or signed that same draft before the backup.

**Rejected.** Reporting the wait in `status` slows each step of an upgrade by up to a minute, and does not help after a crash.

**Remaining.** An authority knows the pauses only since its latest snapshot. If that is under a minute old on three of four, a header that needs no seed can still be late.

**Tests.** `TestRestartedAuthoritySignsADraftOfTheOthers` fails without the fix, and `TestPauseBetweenBlocksEndsTheContinuousDuration` covers the pause. The tester's script now passes.

**Cost.** Not measured; the fix only removes a wait.
