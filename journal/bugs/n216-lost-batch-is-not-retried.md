# N216: a lane stayed closed although a quorum held the lost batch

- **Found by** a model tester, on real processes. Two of seven members were down while a restarted coordinator requested votes for its [lost batch](l31-closed-lane.md). The lane stayed closed after their return. No write failed.
- **Cause.** The coordinator gave up after three rounds, whoever had answered.
- **Fix.** It retries with a backoff of 10 to 60 s, until so many members have reported the batch as missing that no quorum can hold it.
- **Cost.** While silent members decide the outcome, each retry fails, and a backup takes that slot.
- **Test.** `TestLaneReopensAfterMembersReturnWithTheLostBatch` failed before the fix.
