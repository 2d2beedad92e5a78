# T3: the later fence could complete first

Found as a random failure of `TestFenceResumesWritesAfterACohortLosesItsQuorumForGood`. [The fence's entry](../fence.md#the-later-fence-can-complete-first) has the earlier measurements.

**Cause.** A coordinator stopped collecting the earliest fence once it held the later one, which ends the term up to a minute later.

**Fix.** `RequestFence` keeps polling for the earliest fence.

**Test.** `TestEarliestFenceIsCollectedAfterTheLaterOne` fails without the fix. With it, the end-to-end test passed 50 of 50 runs.

**Cost.** A few more polls of witnesses.
