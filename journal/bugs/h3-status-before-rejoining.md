# H3: `authority status` passed before the authority had rejoined

**Found by** a model tester. With consensus connections blocked, a rolling restart that waited for exit code 0 halted the directory.

**Cause.** The status accepted the stored block for 30 s.

**Fix.** `status` and `/healthz` report a problem until the process has voted at the height of a new block that was then decided.

**A regression of this fix**, found by a model tester: "new" was judged by the clock reading at the start, so an authority that started with a
fast clock stayed unhealthy. It is judged by the present time now (`TestVoteOnANewBlockEndsJoiningWhateverTheClockWasAtTheStart`).

**Test.** `TestRestartedAuthorityIsUnhealthyUntilItVotes`. The reproduction passes.

**Cost.** An authority reports ready at least one block later.
