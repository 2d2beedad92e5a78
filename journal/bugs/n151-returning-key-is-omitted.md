# N151: a key that returned after a revocation was omitted for an epoch

- **Found by** a model tester. The key had a new invitation and a ticket, but complete results lacked it for 215 s.
- **Cause.** An exclusion that expires starts no epoch, so the ledger admitted a key that the cohorts' headers still listed.
- **Fix.** Under version 3 the ledger admits no key that a header of a current cohort lists. That also covers a late unban, and a key that has left a banned subnet.
  A key that offers a seat is admitted, but gets no ticket ([N200](n200-banned-roster-never-returns.md)).
- **Rejected.** Starting an epoch at each expiry: a banned flood would then cause thousands of them.
- **Cost.** The key waits for up to one epoch, as before, but its status now says that it is banned.
- **Test.** `TestKeyIsNotAdmittedWhileCohortsBanIt` fails without the fix.
