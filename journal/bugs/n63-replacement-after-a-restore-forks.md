# N63: a replacement right after a restore started a second history

**Found by** a model tester. Three restored authorities approved the replacement of the fourth before any peer had checked in. First-time seekers
then got complete results with 0 of 2 providers.

**Cause.** An unconfirmed ledger contributed to no header, but did vote. After the replacement it took the network's headers for those of a superseded set, and ignored them.

**Fix.** An authority withholds its vote for a change of the authorities until its ledger is confirmed, and while it lacks a reported header. `status` names the reason.
An empty ledger waits for the whole check-in interval, because it can be one that was restored from the keys.
The first version also made each added authority wait before a launch, which failed the setup of the script of W2. A change since its start now ends that wait
(`TestAddedAuthorityVotesWithoutADelay`).

**Cost.** Such a change waits up to one check-in interval plus 3 s after the authorities start, also before a launch.

**Remaining.** If no peer checks in during that time, the replacement applies, and the ledger ignores the first history's headers for good. Accepting them would let any
superseded set restart the directory.

**Test.** `TestAuthoritiesDoNotChangeOnAnUnconfirmedLedger` fails without the fix. The tester's script failed in 3 of 4 runs, and now passes.
