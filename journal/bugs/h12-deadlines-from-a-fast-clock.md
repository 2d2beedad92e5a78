# H12: a member that once saw a fast clock flagged every checkpoint

Found by two model testers. After a forward step, or a boot with a fast clock, the cohort's lookups were refused until its next rotation.

**Cause.** The seat ran on the unverified time, and the pool's recovery deadlines only grow.

**Fix.** Seats get only verified times, and restart from their logs if a measurement contradicts an earlier one (see W5 and W6).

**Rejected.** Lowering each deadline at a backward step. The flag's safety rests on a dozen such times, and a restart is a path that the simulation checks.

**Test.** Both cases of `TestListingsRecoverAfterMembersHadFastClocks` fail at f1cdbf1. `member-clock-step.mjs`, `flag-after-restart-with-fast-clock.mjs`
and `flag-after-clock-correction.mjs` failed for the testers, and pass.

**Cost.** A member whose clock was wrong restarts its seats, and misses rounds meanwhile.
