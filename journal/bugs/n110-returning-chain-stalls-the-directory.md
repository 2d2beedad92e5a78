# N110: an authority that returned with its intact chain stalled the directory

**Found by** a model tester, as a regression of [N61](n61-last-vote-blocks-a-restore.md). Three authorities lost `chain/` while the fourth was down, and started a
second chain. When the fourth returned, all stalled (heights 18, 18, 18 and 37). If the second chain had overtaken it, only the fourth stalled.

**Cause.** Both chains have one chain ID and the same signers. The fourth gossiped its commits for the heights that the others were deciding, and CometBFT
cannot leave a commit whose block does not follow its own. Nothing made the fourth give up its chain either.

**Fix.** Authorities exchange the height, time and hash of their latest blocks on a channel of their own, and gossip only after a comparison that shows no conflict
(`consensus/positions.go`). The times also reveal chains without a stored height in common. An authority that a quorum contradicts for 10 s moves its
chain to `chain.abandoned/` (`consensus/abandonment.go`). Until then it reports its latest header, so the restart of [W3](w3-all-authorities-restored.md) ends the first history.

**Gap in the first version.** In 1 of about 130 runs of its test, at a load average over 150, the fourth never counted a quorum. The cause was not observed. By reading, CometBFT
removes peers by ID, so a failing duplicate connection can leave a running peer outside its set, or a stopped one in it, and either prevents a new connection.
Both are now repaired (`TestInconsistentPeerSetIsRepaired`), and a connection without a position for 20 s is replaced.

**Rejected.** Yielding to f+1 authorities with a later block would also resolve an even split. But one liar, and one honest authority to which retired keys have
supplied forged blocks, could then replace the ledger. Returning to the longer chain would let one authority with an abandoned chain undo the current one.

**Cost.** One message per second and peer, and one more round trip before a new connection carries votes. What only the fourth's ledger had is lost, as in any restore of all authorities.

**Remaining.** Two chains of which neither has a quorum halt the directory until one is copied to all (`TestKnownIssueAuthoritiesThatAreSplitBetweenTwoChainsHalt`).
The sender withholds the commits, so an authority of the previous release, or a liar that has kept the first chain, can still stall the second one below its own height.
`TestKnownIssueKeptChainStallsTheNewOne` relays three such precommits to one authority's state machine, which then stays in the commit step. No whole network was stalled this way.

**Tests.** `TestAuthorityWithAnAbandonedChainJoinsTheQuorum`. On real processes, three timings of the return failed before the fix and pass after it.
