# N34: ended topics queued for one file, and each write listed the directory

- **Found by:** a test run at a load average of 200, in which `TestMemoryLevelsOffWithShortLivedTopics` waited 90 s for a write.
- **Cause:** each ended topic wrote `withdrawal-time-v1` in turn, with two syncs, so 200 topics waited for 400. Since the fix of [M3](m3-lost-ticket-release.md), every write also listed the directory.
- **Fix:** one write of that file serves all topics that wait for it. A marked withdrawal stays until its topic ends, so a write lists nothing.
- **Cost:** none.
- **Test:** `TestEndedTopicsShareOneWriteOfTheWithdrawalTime` fails without the first fix.
