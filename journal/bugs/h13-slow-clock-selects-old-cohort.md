# H13: a slow clock could not be measured without authorities

Found by a model tester. A node that restarted 160 s slow refused its lookups with `clock`, and its lease lapsed.

**Cause.** The fallback asked a cohort of the header that was active at the uncorrected time. No peer had its descriptor.

**Fix.** `resolveAnyCohort` uses only the two latest headers, and prefers a cached descriptor.

**Test.** `TestSlowClockIsMeasuredFromTheLatestCohort` fails at f1cdbf1. `slow-clock-restart-without-authorities.mjs` failed for the tester, and passes 1 s after the restart.

**Cost.** No message, format or wait changes.
