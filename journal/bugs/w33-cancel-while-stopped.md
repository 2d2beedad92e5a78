# W33: a canceled approval still counted

- **Found by** a model tester.
- **Symptom.** `authority cancel` on a stopped authority reported success. Two further approvals then applied the change.
- **Cause.** The command only deleted files. The vote stays in the ledger until its authority submits another ballot, and it never lapsed there.
- **Fix.** `cancel` succeeds only once the authority reports that the ledger has no such vote and none is in flight. It fails if the authority is stopped and can have voted,
  if no block confirms the withdrawal within 30 s (a lead of a later tester), or if the change applied first. From protocol version 3, a ballot states when its approvals lapse.
- **Rejected.** Counting only the votes of running authorities would undo every approval whose authority restarts or fails.
- **Cost.** `cancel` takes about a second. A stopped authority must run again to withdraw its vote.
- **Tests.** `TestCancelSucceedsOnlyOnceTheVoteIsWithdrawn` and `TestBallotOfStoppedAuthorityLapses` fail without the fix.
- **Reproduction.** `cancel-while-stopped.mjs` is recorded as failing at f1cdbf1, and passes (1 run).
