# N215: restored members resumed a sealed cohort

- **Found by** a model tester, on real processes. Three of four members returned to disks from before the sealing header, without the authorities. The intact member replied that it had sealed.
  They still certified complete snapshots of the sealed cohort, and a seeker with the old header missed a write that the successor had saved. f1cdbf1 has the bug too.
- **Cause.** The reply had no proof, and only did not count. The catch-up ended 0.8 s after the quorum, and the search for the header believed three peers that lacked it.
- **Fix.** A sealed member sends its seal before its reply, in an existing message, and any verified seal seals a seat. The seat also asks the sender itself for the header,
  which covers a sender without a seal and one of f1cdbf1. Without either proof, the catch-up ends 3 s after the quorum.
- **Cost.** A liar can prolong a catch-up by 2.2 s. A sealed member sends one more message per query.
- **Limit.** If neither proof arrives within those 3 s, the case is [that of no intact member](l14-rollback-of-a-third.md). An unbounded wait would let one liar keep every restarted member out.
- **Tests.** `TestSealOfOneIntactMemberKeepsRestoredMembersSealed` and `TestRestoredMembersWaitForTheHeaderOfASealedMember` failed before the fix.
  `TestFalseSealClaimDelaysACatchUpByABoundedTime` checks the bound, and `TestPollPeerAsksOnlyThatPeer` the request for the header.
