# H7: one double vote made a snapshot unusable

**Found by** a model tester. The block after a snapshot held evidence of a double vote, and a restored authority rejected it.

**Cause.** CometBFT verifies evidence against earlier block headers, which a snapshot does not supply.

**Fix.** The ledger uses no evidence. From version 3 on, the consensus parameters allow none in a block. In any version the authority neither
sends nor accepts evidence, because a node that cannot verify it disconnects the sender. An offer has the consensus parameters of its own height.

Evidence that is never committed expires, which should also end the tester's lead that `evidence.db` grows. That was not measured.

**Remaining.** Under version 2 a block can still hold evidence, because earlier releases would compute other parameters.

**Test.** `TestBlocksHoldNoEvidenceFromVersion3On`. The reproduction now catches up within 13 s.

**Cost.** The chain no longer records evidence of double votes, which no rule used.
