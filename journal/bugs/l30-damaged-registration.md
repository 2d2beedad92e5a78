# Row 30: one damaged registration stopped the whole node

- **Found by:** an earlier audit.
- **Symptom:** the node did not start, so its other leases lapsed and its seats were lost.
- **Cause:** loading ended at the first error.
- **Fix:** the node skips that file, and its log and status name it until the topic is advertised or withdrawn again. A missing permission still stops it.
- **Cost:** the damaged topic's lease lapses, as before, but no exit code reports that. `--check` only logs it.
- **Test:** `TestDamagedRegistrationStopsNoOtherLease` failed before the fix.
- **Verdict:** fixed.
