# N111: backups that lacked only the last block halted the directory

**Found by** a model developer, from reading the fix of [N61](n61-last-vote-blocks-a-restore.md).

**Cause.** The authorities repeated their precommits for the lost block from `recent-votes`. With a quorum of them, CometBFT waits for that block forever, and its
write-ahead log restores that state after a restart.

**Fix.** An authority repeats a precommit only once it has the block. If a quorum stays at that height for 10 s without supplying it, the authority discards its
stored votes, as it does for a lower height.

**Cost.** The first block after such a restore takes about 20 s.

**Test.** `TestAuthoritiesContinueAfterTheLossOfTheLastBlock` times out without the fix, in both of its cases.

**Superseded.** That discard was [unsafe](claimed-heights-fork-the-ledger.md), and is now the operator's command.
