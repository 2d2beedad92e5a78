# N202: `authority status` exited with code 0 for 10 s after a crash

- **Found by** a model tester, after SIGKILL. The wait of a rolling upgrade then ended before the new process listened.
- **Cause.** The command judged only the age of `status.json`.
- **Fix.** An authority locks `status.lock` once it has written its first overview. The command reports a stop if that file exists without a lock.
- **Rejected.** Probing the directory's `LOCK`: a probe could make a start fail, and a new process holds that lock before it replaces the old overview.
- **Limit.** A crash of an earlier release, or a suspended process, still shows only after 10 s.
- **Cost.** After a crash and a return to f1cdbf1, this release's command reports the running authority as stopped until the file is removed. A model tester found that,
  and `TestKnownIssuePreviousReleaseCountsAsStoppedAfterACrash` is expected to fail.
- **Test.** `TestOverviewShowsACrashAtOnce` fails without the fix.
