# A restarted provider of a split topic waited for the root cohort

- **Found by:** a model tester.
- **Symptom:** the provider signed nothing while the root cohort was unreachable, and complete results lacked it.
- **Cause:** it read its own record with a lookup, which needs the root cohort's manifest.
- **Fix:** from 2 s after its start, it also asks three members of its own cohort for a proof under that cohort's certificate.
  A restart then needs only the cohort that a renewal needs. The request has a higher class than lookups, so shedding those does not delay it.
- **Rejected:** a timeout, after which a restored backup would revert a change that a healthy cohort holds.
- **Format:** the new method `ProveKey`, from version 3 on. Under version 2 the wait remains.
- **Test:** `TestRestartNeedsOnlyTheProvidersOwnCohort` in `internal/node/write/provider`, which failed before the fix.
- **Reproduction:** both variants of the script failed at f1cdbf1, and pass.
- **Cost:** A new method of protocol version 3, and three requests per topic after a slow start.
