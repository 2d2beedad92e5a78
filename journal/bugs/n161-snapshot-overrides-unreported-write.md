# N161: a snapshot's pending change overrode a later saved write

Under protocol version 4, the remainder is fixed by [the content version](../content-version.md). Some tests have new names.

- **Found by:** a model tester. It was a regression of the first fix of [N160](n160-dated-change-is-dropped.md).
- **Symptom:** a PUT ended as `not_saved`, and a later PUT of the previous content was saved. After a rollback of the disk to a time between them, the node published the first PUT for good.
  The authorities did not know of the later one: they were down, or ran version 2.
- **Cause:** every later record with the previous content counted as an unstored renewal.
- **Fix:** that flag is removed. Only a record whose issue time has `pendingRequestBit` can precede a dated request.
- **Tests:** `TestSnapshotWithDatedChangeYieldsToUnreportedWrite` failed before the fix. `TestSnapshotWithDatedChangeYieldsToLaterWrite` now expects no deferral.
  A model tester showed that this left the directory's check untested, and wrote `TestSnapshotWithDatedChangeYieldsToMarkedRenewalOfReportedWrite`.
- **Remains:** the same result if the unreported write was renewed while yet another request was pending. The file and the replies then equal those of N160
  (`TestKnownIssueSnapshotOverridesUnreportedWriteWhileAnotherRequestIsPending`). The previous release sets the bit at random, so a downgrade between the snapshot and the rollback can do that too.
  On real processes, the snapshot's PUT then won on 8 of 16 topics, and its DELETE on 5 of 32. N160's fix stays, because f1cdbf1 lost 18 of 24 such writes, and did not have N160.
