# N80: `watch --timeout` exited with 0 although nothing had answered

**Found by** a model tester, as a lead. Without `--until`, a watch that never synchronized printed no provider and succeeded, like that of an empty topic.

**Cause.** The command took its timeout for a regular end, whatever it had printed.

**Fix.** It is refused, with exit code 4, if the timeout ends it before its first `synchronized`. An interrupt still exits with 0.

**Cost.** A script that relied on exit code 0 in an outage changes. The changelog has the step.

**Test.** The case `watch a --timeout=1ns` in `cli/execute_test.go` fails without the fix.
