# H10: removing `chain/` as advised halted the directory

**Found by** a model tester. With one authority down, another lost a prevote together with `chain/`, and the round never ended. A full disk
during a start also gave that advice.

**Cause.** CometBFT repeats a vote only from its write-ahead log in `chain/`, while `last-vote.json` forbids a different one. It reports a
failed write as text, in which the authority found no error number.

**Fix.** The votes of the latest height are also in `recent-votes`, outside `chain/`. A stalled node gives them to its consensus state. That also
covers the tester's lead of a write-ahead log that cannot be replayed. The texts of a full, read-only or failing disk cause no advice to remove anything.

**Rejected.** Moving the write-ahead log does not help, because CometBFT skips it after block synchronization.

**Remaining.** The file is not synced, so a power loss that damages `chain/` can take the last vote too.

**Tests.** `TestVoteOutlastsTheRemovalOfTheChain`, `TestFullDiskIsNotReportedAsCorruption`. Both reproductions pass.
