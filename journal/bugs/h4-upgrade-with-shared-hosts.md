# H4: an upgrade from version 1 stopped a network whose nodes share hosts

- **Found by** a model tester.
- **Symptom.** With 12 nodes on 4 addresses, no header followed the upgrade, and all lookups were refused.
- **Cause.** The expected roster size came from the version 1 header, which counts keys, and was compared with hosts.
- **Fix.** From protocol version 3, the ledger counts reachable keys while the latest header has version 1, and expects hosts from the first draw on.
  Chains that f1cdbf1 started must replay, so the old comparison stays in version 2. After an upgrade from version 1, version 3 activates with the first
  reachable host. An authority that has not returned does not delay that.
- **Test.** `TestKeysThatShareHostsCompleteTheRosterOfVersion1` fails without the fix.
- **Reproduction.** `upgrade-with-shared-hosts.mjs` is recorded as failing at f1cdbf1, and passes (1 run).
- **Cost.** A rule of protocol version 3.
