# N131: three liars occupied every serial turn

- **Found by** a model tester, from reading. In virtual time, with late timers and a liar at every fourth coordinator, no write was saved in 36 s.
- **Cause.** A serial turn waited for any open round of an earlier rank 0. One abandoned request blocks three further slots, and rank 0 rotates in a fixed order.
- **Fix.** A coordinator that yields remembers the seats and the writes that it would have proposed. If most of those are unsaved at its next turn, it ignores these seats. It still waits for all others.
- **Failed attempt.** An unconditional turn in every fifth or seventh slot collides with honest rounds. It was only tried together with the failed attempt of N130, and `TestBacklogIsSavedWhileRoundsAreSlow` timed out.
- **Rejected.** Ending serial rounds in a stall shortened two of the test's three receipts to 3 and 5 s. But the simulated recovery from starvation took 39.7 s on average, and that test timed out for one of eight batch costs.
- **Cost.** None measured: over 40 seeds, that recovery takes 36.7 s on average, and took 37.6 s.
- **What remains.** While the honest coordinators lack CPU time, such liars still take every second rotation of the ranks. Receipts then took 22 to 24 s, and snapshots can be stale meanwhile.
- **Test.** `TestLiarsCannotOccupyAllSerialTurns`. `TestKnownIssueLiarsDelayReceiptsInSerialRounds` shows what remains, and is expected to fail.
