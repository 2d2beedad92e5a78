# N61: `last-vote.json` halted the directory after a restore of `chain/`

**Found by** a model tester. All authorities returned to an empty or older `chain/`, as the guide describes, and never decided a block.

**Cause.** `last-vote.json` lies outside `chain/`, and CometBFT signs nothing below its height. With over a third refusing, the chain never reached it.

**Fix.** An authority discards its stored votes when it sees a quorum, itself included, at lower heights twice, at least 10 s apart, and has fetched no old block
in between (`consensus/lost_votes.go`). It reads the heights from CometBFT's peer states. That also covers one that joins the restarted chain later.

**Rejected.** Discarding the vote after any stall would let a single restored authority vote twice at a height that the others still decide.

**Gap in the first version**, found by its test: with backups under 8 blocks old, the authorities repeated their precommits for a lost block from `recent-votes`, and
waited for that block. They now repeat only the last two heights. Backups that lack only the last block are [N111](n111-last-block-is-lost.md).

**Cost.** The first block after such a restore takes about 20 s. An authority that discards its vote is like one that was restored from its key alone.
A liar can bring that about if one honest authority has lost its chain and another lags behind, both cut off from the rest.

**Tests.** `TestAuthoritiesContinueAfterAllChainsAreRemoved` times out without the fix. `TestMinorityWithoutItsChainKeepsItsLastVote` covers the limit.
The tester's script fails before the fix and passes after it.

**Regression.** An authority that returned with its intact chain stalled the others: [N110](n110-returning-chain-stalls-the-directory.md).

**Superseded.** The quorum's heights let one liar [fork the ledger](claimed-heights-fork-the-ledger.md), so the rule now needs all authorities, or the operator.
