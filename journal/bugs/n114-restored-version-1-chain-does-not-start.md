# N114: an authority did not start with a restored chain of version 1

**Found by** a model tester. After `chain/` was restored from a backup from before the upgrade, all authorities exited with "rename chain chain.v1: file exists".

**Cause.** The first migration had left `chain.v1/`, whose deletion is optional.

**Fix.** A migration replaces that directory.

**Cost.** The second migration deletes the earlier `chain.v1/` without asking, even if that copy has later blocks than the restored one.

**Test.** `TestRestoredVersion1ChainIsMigratedAgain` fails without the fix.
