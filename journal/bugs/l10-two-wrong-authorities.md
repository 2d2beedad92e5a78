# Row 10: two wrong authorities shifted a new node's clock

Found by an earlier audit. With one liar and one wrong clock among four authorities, a new seeker was synchronized 30 s slow, and so could return expired leases.

**Cause.** f+1 authorities sufficed for a first correction of up to a minute.

**Fix.** They now only confirm a clock, within 1 s. A correction takes 2f+1, or f+1 and a majority of a cohort. If f+1 contradict members that state no
[error bound](w7-members-state-their-error.md), lookups are refused, and seats and records take the authorities' time.
Such members therefore cannot confirm a backward correction (`TestTwoWrongAuthoritiesDoNotSetLookupsBackThroughTheMembers`).

| Situation | Verdict |
|---|---|
| A liar and a wrong clock shift a new seeker by up to 60 s | fixed: `TestTwoWrongAuthoritiesDoNotMoveTheClockOfLookups` |
| An authority 900 ms slow and a liar move a correct clock by 1,375 ms | fixed, in the same test |
| They move it in steps below 1 s | fixed: they are compared with the system clock, or the last time that others supported (`TestTwoWrongAuthoritiesDoNotMoveTheClockInSmallSteps`) |
| A sample of liars confirms a wrong clock | fixed earlier: `TestLiarsNeverConfirmSlowClock` |

**Cost.** A node with a wrong clock waits for the third authority instead of the second. With two authorities down, it also asks a cohort.
If that has no error bounds either, a node that is over 2 s fast refuses lookups until a third authority answers.

**Test.** The first two tests and `TestTwoAuthoritiesDisputeAnErrorThatTheMembersShare` fail without the fix. No script shows the bug on processes.
