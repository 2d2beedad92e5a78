# The release of a ticket was lost or late

- **Found by:** a model tester.
- **Symptom:** A topic slot stayed in use for hours, a topic did not split, and a repeated DELETE got 409.
- **Cause:** The release was one attempt after the files were removed, and nothing ordered it with the next claim.
- **Fix:** The release is stored state. It starts with the withdrawal and is repeated across restarts. A later advertisement uses the held ticket at once, and claims it again after the release is confirmed. At the limit, a DELETE of an unknown topic gets 404.
- **Failed attempt:** an advertisement just after a confirmed release kept the released ticket. The reference model found it with seed 32.
- **Cost:** a withdrawal waits for the release, for up to about 4 s from the request.
- **Test:** `TestReleaseIsRepeatedAcrossRestartAndFollowedByNewClaim` and `TestRepeatedWithdrawalAtTheTopicLimitIsNotAdvertised` in `internal/node/write/provider`, which failed before the fix.
- **Reproduction:** all seven scripts failed at f1cdbf1, and pass.
