# W22: after a long upgrade, complete results lacked running providers

Found by a model tester. For 1.5 s, complete listings had 5 to 11 of 12 providers.

**Cause.** An incomplete seal flags for 4.5 s after its import, which suits providers that already escalate. After an upgrade all have restarted, and sign
nothing before they have read a snapshot of the successor.

**Fix.** After importing a version 1 seal, members flag for 20 s: 10 s to read the snapshot and to reach the members, and 10 s until a write is escalated.
Every write that they hold by then keeps the flag until it is saved.

**Cost.** Lookups are complete about 15 s later after an upgrade from version 1.

**Test.** `TestCompleteListingsHoldRunningProvidersAfterAnUpgradeOutlastsTheirLeases`. In virtual time no provider lost the race in 11 runs without the fix, so the test also
requires the time that one needs to escalate, and fails on that. `upgrade-omits-providers.mjs` failed for the tester, and passes.
