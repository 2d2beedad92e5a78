# H10: removing `chain/` as advised halted the directory

**Found by** a model tester. With one authority down, another lost a prevote together with `chain/`, and the round never ended. A full disk
during a start also gave that advice.

**Cause.** CometBFT repeats a vote only from its write-ahead log in `chain/`, while `last-vote.json` forbids a different one. It reports a
failed write as text, in which the authority found no error number.

**Fix.** The latest 16 votes are also in `recent-votes`, outside `chain/`. A stalled node gives them to its consensus state. That also
covers the tester's lead of a write-ahead log that cannot be replayed. The texts of a full, read-only or failing disk cause no advice to remove anything.

**Gaps in the first version**, found by repeating its test, which failed in 3 runs:
- A repeated prevote could arrive before CometBFT's prevote step, which then never started its timeout. A stalled node now precommits nil in that
  state. With that order provoked, 6 of 8 runs stalled before, and 0 of 8 after.
- The log lacked the precommit of the previous height, and CometBFT rejected a repeated precommit for its extension signature
  (`TestPrecommitOfThePreviousHeightCanBeRepeated`).

The test then passed 90 of 90 runs, 20 of them under the race detector.

**Rejected.** Moving the write-ahead log does not help, because CometBFT skips it after block synchronization.

**Remaining.** The file is not synced, so a power loss that damages `chain/` can take the last vote too.

**Tests.** `TestVoteOutlastsTheRemovalOfTheChain`, `TestFullDiskIsNotReportedAsCorruption`. Both reproductions pass.

**Cost.** One more file write for each consensus vote.
