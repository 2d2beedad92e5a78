# T3: an idle seeker was ready while its only known cohort was down

- **Found by** CI, on unreleased work, in 13 of 40 runs of `TestIdleNodesOfALargeNetworkReportOneCohortsOutage`.
- **Cause.** That work's first lookup taught a seeker the members of one cohort only.
- **Verdict.** It does not apply. Here an authority refers a new seeker to up to 16 cohorts, and the test passed 50 of 50 runs. Nothing was changed.
- **Cost.** None: nothing changed.
