# W6: a slow clock made a member with a damaged log skip catch-up

Found by a model tester. Three of four members booted 1 h slow with damaged logs, voted on an empty state, and complete results lacked saved records.

**Cause.** The seat copied the process's start time from the uncorrected clock, and concluded that it had run before its cohort began.

**Fix.** Seats start on a verified clock (see W5). If a later measurement moves their time by over 2 s, the driver closes the host and
loads it again, so catch-up and its 5 s use the new time. A seat whose log was discarded always catches up.

**Remains.** If the authorities are down, most members share one slow clock and their logs are also deleted, no member can tell that it has voted.

**Cost.** A suspension of the machine for over 2 s now also restarts its seats, which vote again after 5 s.

**Test.** `TestMembersWithSlowClocksAndDamagedLogsCatchUp` fails at f1cdbf1. `slow-clock-skips-catch-up.mjs` failed for the tester, and passes.
