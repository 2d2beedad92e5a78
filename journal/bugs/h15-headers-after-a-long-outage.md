# H15: after a long outage, nobody served a header that seats needed

**Found by** a model tester. After an outage of more than a header lifetime plus a lease, a split or a restart left cohorts down until the next rotation.

**Cause.** The ledger kept the headers from before the outage, but every resolver, also that of an authority, dropped an expired header
once it was three generations old.

**Fix.** Resolvers follow the ledger's rule (`Header.IsIndependentOf`). A header stays until cohorts that do not refer to it
have run for one longest lease, counted back from the start of the oldest current cohort.

**Test.** `TestHeadersBeforeAnOutageOutlastTheGapsAfterIt`. Both reproductions failed for the tester. Now all 40 writes are saved and lookups
are complete when the gap ends, and all lookups are complete from 15 s after the restart.

**Cost.** More headers stay cached after a long outage.
