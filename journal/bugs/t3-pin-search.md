# T3: fast liars could beat slow honest members in the search for a snapshot

**Found by** `TestSlowCompleteSnapshotBeatsFastDefectiveOnes`, which failed at random: in 1 of 150 runs here.

**Cause.** The search settled for a stale snapshot as soon as the calls of its last pass were overdue. That pass could also start just
before the deadline, and ask servers that had already answered.

**Fix.** The last pass starts at least 1 s before the deadline, and waits for its calls. Servers that have made an offer come last.

**Cost.** With a stalled cohort and a silent member, a refusal takes up to the full 2.5 s.

**Tests.** That test then passed 300 runs in a row. `TestSearchWaitsForTheMembersOfItsLastPass` fails in 10 of 10 runs without the fix.
