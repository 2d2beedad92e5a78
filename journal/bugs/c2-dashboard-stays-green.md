# C2: the dashboard stayed green in an outage

- **Found by** a model tester, with most peers paused: green for 17 s, and a draw's error outlived the outage.
- **Cause.** The page showed each response until the next, and requests wait for their timeout in an outage. `/v1/cohorts` also dated each certificate
  before the slowest lookup had ended.
- **Fix.** Certificates age on the page and turn stale after 8 s, the node's badge follows the cohort tiles, and a complete lookup clears the error.
- **Cost.** The page asks for the cohorts every 3 s instead of 5, and renders four times per second.
- **Test.** "shows nothing as healthy while the peers are paused" in `integration/dashboard.test.js`, in Chromium.
