# W16: without a seal, a successor lacked the last saved batch

Found by a model tester. Three of five members restarted, and partial results lacked the last record, which all three had on disk.

**Cause.** The log held only the certificates of batches, whose state is that before the batch. Without a quorum no later round could certify it.

**Fix.** The seat also logs the latest certificate whenever its vector has grown. The entry has an existing type, so f1cdbf1 reads it.

**Failed attempt.** That alone changed nothing. A batch and its follow-up round share a timestamp, and the restart picked the first. It now also compares vectors.

**Cost.** One more sync after the last of a run of batches.

**Test.** `TestRestartedMembersWithoutAQuorumHandOverTheLastBatch` fails without either part. `successor-lacks-last-batch.mjs` failed after the first part, and passes with both.
