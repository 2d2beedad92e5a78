# The release of a ticket was lost or late

- **Found by:** a model tester.
- **Symptom:** A topic slot stayed in use for hours, a topic did not split, and a repeated DELETE got 409.
- **Cause:** The release was one attempt after the files were removed, and nothing ordered it with the next claim.
- **Fix:** The release is stored state. It starts with the withdrawal and is repeated across restarts. A later advertisement uses the held ticket at once, and claims it again after the release is confirmed. At the limit, a DELETE of an unknown topic gets 404.
- **Failed attempt:** an advertisement just after a confirmed release kept the released ticket. The reference model found it with seed 32.
- **Cost:** a withdrawal waits for the release, for up to about 4 s from the request.
- **Test:** `TestReleaseIsRepeatedAcrossRestartAndFollowedByNewClaim` and `TestRepeatedWithdrawalAtTheTopicLimitIsNotAdvertised` in `internal/node/write/provider`, which failed before the fix.
- **Reproduction:** all seven scripts failed at f1cdbf1, and pass.

## On a full disk

- **Found by:** a model tester.
- **Symptom:** after a withdrawal on a full disk and a restart, the slot stayed in use, and the directory never learned of the withdrawal. An unsaved withdrawal was not retried.
- **Cause:** without space for the withdrawal, the provider removed the topic's files.
- **Fix:** it renames the file to `TOPIC.TIME.withdrawal-v2`, which needs no data block, and keeps the ticket. A restart resumes that as a withdrawal. Earlier releases ignore the file.
- **Limit:** if the directory has no room for the longer name, or the topic has no file, the files are still removed.
- **Cost:** a restart signs the withdrawal again.
- **Tests:** `TestWithdrawalOnFullDiskIsCompletedAfterARestart` and `TestAdvertisementReplacesAWithdrawalOnFullDisk` failed before the fix.
- **Reproduction:** `full-disk-forgets-release.mjs` failed at 2d30f40, and passes.

A model tester then sent the DELETE before the node had measured its clock. The file lacked the renewals since the disk became full, so after a restart the last one overrode the DELETE.
The name now has the time 0 for such a request, and no record overrides it unless the file is a copy (`TestUndatedWithdrawalOnFullDiskYieldsToNoEarlierRenewal`, which failed before;
`full-disk-withdrawal-is-overridden.mjs` passes). By reading, an undated and unsaved DELETE is still dropped if the disk has missed a renewal but has space again: its file equals a snapshot from before a later PUT.
