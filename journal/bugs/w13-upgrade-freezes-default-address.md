# An upgrade froze the previous default address

- **Found by:** a model tester. It was a regression of the fix for rollbacks in `../provider-state.md`.
- **Symptom:** A provider of f1cdbf1 restarted on the new release with another external address. 3 of 8 topics kept the old one as an explicit address.
- **Cause:** The worker replaced the stored address before it had read its own record. That record then matched no known address, and the parity of its unmarked issue time decided.
- **Fix:** The stored address stays, also on disk, until the record is read. No format changes.
- **Rejected:** a copy of the stored address in memory. A crash before the read would lose it.
- **Remainder, found by reading:** A new advertisement before that read replaced the stored address, and if its ticket was refused, the parity decided again.
  The worker now keeps the current address apart, at no cost. `TestRefusedRequestDuringAnUpgradeFreezesNoDefaultAddress` failed before that.
- **Test:** `TestUpgradeReplacesThePreviousDefaultAddress` in `internal/node/write/provider`, which failed before the fix.
- **Reproduction:** `upgrade-freezes-address.mjs` now finds the old address in 0 of 8 topics, also with `PAUSE_MS=8000`. The scripts for restored and rolled-back addresses pass.
- **Cost:** No message, format or wait changes.
