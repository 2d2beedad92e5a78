# W25: an unverified clock blocked samples and expirations

**Found by** model testers. An offline seeker with a watch or a replica needed a measurement. Its samples then took up to a minute,
and the watch kept expired providers.

**Cause.** `getLocalSnapshot` waited for a measurement, before the sample's timeout and in the watcher's only loop.

**Fix.** It only tests whether the clock is verified. A sample otherwise takes the network path, within its timeout. A watch
waits once for 500 ms, then reports `stale`, and goes on expiring providers. It adds none until the clock is verified.

**Test.** `TestUnverifiedClockBlocksNeitherSamplesNorExpirations` fails without the fix.

**Reproduction.** `clock-step-during-outage.mjs`: samples of up to 57 s and providers 34 s overdue before; 5.1 s and none after.
`replica-sample-without-timeout.mjs`: up to 41 s before, 4.6 s after. The script that takes 63 minutes was not run.

**Cost.** A watch adds no provider while the clock is unverified.
