# N130: one pause on slow links started serial rounds

- **Found by** a model tester. With 350 ms links, dead seats and pauses, 47 and 49 writes were saved instead of 57 and 54: 13% fewer than before the fix of [B4](b4-cohort-stays-down.md).
- **Cause.** A pause makes one timer late and leaves slots without a certificate, which was all the evidence for 9 s of serial rounds. Those have no backups for dead seats, and slow links kept them from ending early.
- **Fix.** It takes three late timers within 9 s. With a backlog of 25 writes, one still suffices.
- **Failed attempts.** Two or three late timers whatever the backlog: a burst of parallel batches also shows as one late timer, and `TestBacklogIsSavedWhileRoundsAreSlow` timed out.
- **Cost.** With fewer than 25 unsaved writes, a cohort that lacks CPU time starts serial rounds at its third late timer instead of its first. That delay was not measured.
- **What remains.** A pause with such a backlog can still cause up to 9 s of serial rounds. `TestKnownIssuePausesWithABacklogSerializeRounds` is expected to fail:
  it saves 14 groups of 25 writes, and 19 without serial rounds.
- **Test.** `TestPausesOnSlowLinksDoNotSerializeRounds` saved 16 writes before the fix, and saves 19, as it does without serial rounds. The tester's run on real processes was not repeated.
