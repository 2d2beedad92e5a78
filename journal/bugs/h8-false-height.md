# H8: one false height kept restarted authorities out of consensus

**Found by** a model tester. One authority reported height 10^9 and supplied no block. The directory halted when another one restarted.

**Cause.** CometBFT joins consensus only at the greatest height that any one peer claims.

**Fix.** After 5 s in which block synchronization has brought no old block, the reported heights no longer count. Consensus supplies any remaining blocks.

**Rejected.** Bounding the height by the (f+1)-th greatest report would let restored authorities ignore the only one that still has the ledger.

**Test.** `TestFalseHeightDoesNotKeepAnAuthorityOutOfConsensus`. In the reproduction, blocks follow within 13 s.

**Cost.** A false height still delays a start by 5 s.
