# A4: a lowered `header_lifetime_ms` let two cohorts own one shard

- **Found by** a model's audit, and shown on real processes by a model tester's history checker (suite `lifetime`).
- **Symptom.** After the lifetime was lowered and a partition hid the next header, two cohorts issued receipts for one shard.
- **Cause.** A successor takes its predecessor's expiry as the fence of all ancestors, but a later header could expire before an earlier one.
- **Fix.** From protocol version 3, no header expires before an earlier one (`computeExpiry`). That stays so after a return to version 2.
  Before version 3 the rule cannot be replicated, so an authority withholds its vote for a lower value until then.
- **Rejected.** Walking back through all ancestors needs up to 48 hours of headers, more than the directory retains.
- **Cost.** A lower value takes full effect only after one former lifetime.
- **Tests.** `TestNoCohortExpiresBeforeAnEarlierOneAfterHeaderLifetimeIsLowered` and `TestLowerHeaderLifetimeWaitsForVersion3` fail without the fix.
- **Reproduction.** The suite is recorded as failing at f1cdbf1. It passes with the fix (1 run, 4,302 reads, no violation).
