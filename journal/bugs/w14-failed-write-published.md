# An advertisement that failed with 500 was published at the next restart

- **Found by:** a model tester.
- **Symptom:** The sync of the directory failed after the rename.
- **Cause:** The file kept the refused content.
- **Fix:** The provider writes the previous state back before it reports the failure, and repeats that until it succeeds.
- **Limit:** a disk that accepts the rename and then no further write keeps the refused content. The status warns meanwhile.
- **Test:** `TestAdvertisementThatFailedToSyncIsNeverPublished` in `internal/node/write/provider`, which failed before the fix.
- **Reproduction:** the script failed at f1cdbf1, and passes.
- **Cost:** One more write after a failed one.
