# W25, the clock's side: callers measured in series

Found by three model testers. Without a network, ten samples returned one after another, the last after 38 s.

**Cause.** Each caller of `Synchronize` took a semaphore, and then ran its own backoff and measurement.

**Fix.** One attempt runs in the background, and every caller waits for it or for its own context. A caller that joined late also waits for the next attempt,
so that an outage which ended before its call does not refuse it.

**Test.** `TestWaitingCallersShareOneMeasurementWithinTheirOwnTimeouts` and `TestMeasurementOutlastsTheCallerThatStartedIt`. With this change alone the ten samples of
`replica-sample-without-timeout.mjs` took 6.3 to 8.2 s. With the seeker's timeout too, they take 4.1 s.

**Cost.** No message, format or wait changes.
