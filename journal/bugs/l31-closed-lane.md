# Row 31: a coordinator's lane stays closed until the next rotation

**Found by** an earlier audit. A coordinator that loses a sent batch with its disk, or is cut off for 20 s with an uncertified import, appends no further batch.

**Cause.** Members vote for one batch per sequence, and a hidden certificate of the first one may exist.

**Verdict: open.** Abandoning a sequence needs a quorum's agreement that it has no certificate, which is a new round of the protocol. No fix was tried.
No write hangs unless all 12 coordinators are closed, down or lying: the coordinator still runs rounds, and other lanes save the writes that it forwards.

**Test.** `TestLaneReopensAfterItsCoordinatorLosesASentBatch` requires receipts for eight writes through that coordinator, and is expected to fail on its lane.
