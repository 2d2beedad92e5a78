# T1 and T4: the race detector crashed, and omitted packages

- **Found by** CI, on unreleased work: `internal/node/read/server` crashed inside the race detector.
- **Cause.** Go 1.26 runs all timers of a `synctest` bubble in one context of the detector, which two threads must not use at once.
  The released tests have the same pattern.
- **Fix.** `.ci/run` runs those tests with `-cpu 1`, in the step `race-synctest`. Tests in real time keep all threads. Both steps now also cover the root
  package, `authority` and `frontend`.
- **Cost.** On one thread, the detector sees fewer interleavings of the virtual-time tests.

`TestOneLostCohortIsFencedWhileTheOthersContinue` skipped itself if no random key fell into the lost cohort. It now adds keys until one does.
