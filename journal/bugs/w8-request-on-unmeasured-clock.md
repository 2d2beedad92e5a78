# A request was dated on an unmeasured clock

- **Found by:** a model tester.
- **Symptom:** With a slow clock, a restart dropped an advertisement. With a fast one, a restore undid a withdrawal.
- **Cause:** The stored time of a request came from the local clock, and was compared with issue times.
- **Fix:** A request gets a date only from a measured clock. Until then it is as old as the latest issue time that the directory has stored. See [the design](../provider-state.md).
- **Limit:** a request that a *restored* node takes offline, before another restart, yields to the writes that its backup lacks. Nothing orders the two.
- **Test:** `TestRequestOnSlowUnmeasuredClockSurvivesRestart` and `TestRestoredRequestFromFastUnmeasuredClockYieldsToWithdrawal` in `internal/node/write/provider`, which failed before the fix.
- **Reproduction:** both scripts failed at f1cdbf1, and pass.
- **Cost:** A request that a restored node takes offline can yield to a write that its backup lacks.
