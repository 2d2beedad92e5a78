# N4: after an upgrade, no authority could join if version 1 had a replacement

**Found by** a model tester. A restored authority stayed at height 0, and two replacements halted the directory.

**Cause.** The new chain's first validators come from `migration-v1`, which a new directory lacks. It could start only from a snapshot, at height 1,024.

**Fix.** Such a chain has snapshots at heights 4 and 8, and prunes the blocks before the first.

**Remaining.** A chain that the released version has already taken past height 8 still waits for height 1,024.

**Test.** `TestFirstBlocksAfterAMigratedReplacementArePruned`. The reproduction passes.

**Cost.** Two more snapshots.
