# Row 31: a coordinator's lane stays closed until the next rotation

**Found by** an earlier audit. A coordinator that loses a sent batch with its disk, or is cut off for 20 s with an uncertified import, appends no further batch.

**Cause.** Members vote for one batch per sequence, and a hidden certificate of the first one may exist.

**Fix.** The catch-up gives the coordinator the batch's signed ID. It requests votes for that ID without content, which members that have stored the batch already grant.
It then fetches the certified batch like any other. No message or voting rule changes.

**Cost.** If no quorum has stored the batch, three rounds fail after each restart, and backups take those slots. [Further rounds](n216-lost-batch-is-not-retried.md) follow while members that may hold it are silent.

**Open.** The lane stays closed if fewer than a quorum have stored the batch, or after a late import. Members keep no tickets, so they cannot hand the batch to the others.
Abandoning the sequence needs a quorum's agreement that it has no certificate, which is a new round of the protocol.
No write hangs unless all 12 coordinators are closed, down or lying: the coordinator still runs rounds, and other lanes save the writes that it forwards.

**Tests.** `TestLaneReopensAfterItsCoordinatorLosesASentBatch` failed before the fix. `TestCoordinatorStopsRequestingALostBatchThatNoQuorumHolds` checks the bound.
`TestLaneReopensAfterItsCoordinatorLosesAPartlySentBatch` is expected to fail.
