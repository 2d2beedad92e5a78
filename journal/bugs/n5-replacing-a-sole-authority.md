# N5: replacing a sole authority could halt the directory

**Found by** a model tester. The predecessor retired, and the successor stayed at height 0.

**Cause.** Once the successor had heard of the change, it was the only authority that it knew. It dropped its source of blocks, and asked only itself for a snapshot.

**Fix.** While the ledger lacks the latest change, the authorities before that change stay connected. A sole successor takes its snapshot from them.

**Failed attempt.** The reproduction then failed once in its setup. The delay after a start (W3) also applied to a successor, which postponed the
next change. It now applies only to an authority that starts with a stored header.

**Test.** `TestSuccessorOfASoleAuthorityFetchesItsLedger`. The reproduction passes.

**Cost.** Former authorities stay connected a little longer.
