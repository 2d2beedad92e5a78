# C2: the dashboard stayed green in an outage

- **Found by** a model tester, with most peers paused: green for 17 s, and a draw's error outlived the outage.
- **Cause.** The page showed each response until the next, and requests wait for their timeout in an outage. `/v1/cohorts` also dated each certificate
  before the slowest lookup had ended.
- **Fix.** Certificates age on the page and turn stale after 8 s, the node's badge follows the cohort tiles, and a complete lookup clears the error.
- **Cost.** The page asks for the cohorts every 3 s instead of 5, and renders four times per second.
- **Tests.** "shows nothing as healthy while the peers are paused" and the test before it in `integration/dashboard.test.js`, in Chromium.
- **A bug in the fix,** found by a model tester: one failed cohort made the healthy ones stale in 58 of 101 observations, because their results aged while
  its lookup waited, and the page then paused for 3 s more. Lookups now repeat every second until the slowest has ended, and the page counts its interval
  from the request's start: 0 of 115. `TestUnreachableCohortDoesNotAgeTheOthers` in `test/health` fails without the repetition.
