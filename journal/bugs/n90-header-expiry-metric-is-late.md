# N90: the network stopped before `header_expiry_timestamp_seconds`

**Found by** a model tester. Without authorities, lookups were refused 43 s before that time, with epochs of 50 s.

**Cause.** The metric was the expiry of the header's newest cohort. Cohorts rotate in turn, so the oldest one expires about an epoch earlier.

**Fix.** It is the first expiry of any cohort.

**Cost.** None.

**Test.** `TestStatusReportsTheFirstExpiryOfACohort` fails without the fix. `header-expiry-metric-is-late.mjs` failed for the tester, and passes.
