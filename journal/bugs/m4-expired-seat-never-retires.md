# M4: the seat of a node that was off for a night never retired

Found by two model testers. The seat stayed in the status as stalled, and polled every authority for a header.

**Cause.** Retirement by expiry required the header that ended the cohort, which no peer retains.

**Fix.** `seat.HasExpired` needs only the cohort's own header and the latest one. The host applies it to a log whose seat cannot start too, and
keeps that header from the stored cache, which drops it at the first new one.

**Test.** `TestExpiredSeatRetiresWithoutItsSealingHeader` fails at f1cdbf1. `expired-seat-never-retires.mjs` and `returning-node-keeps-seat.mjs` failed for the testers, and pass.

**Cost.** One more header stays in memory per stored seat.
