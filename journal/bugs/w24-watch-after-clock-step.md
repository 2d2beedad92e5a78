# W24: a clock step or a pause removed all providers without `stale`

**Found by** model testers. After a forward step, a watch stayed `synchronized` without providers until their next renewal.
A paused process reported its removals before `stale`.

**Cause.** The watcher judged leases before it checked the clock and the snapshot's age, and never examined an unchanged record again.

**Fix.** The feed judges freshness and leases with one reading of the clock, and reports `stale` first. It examines all records
again when the source becomes fresh or the time moves back. A measurement that ends within 500 ms causes no event.

**Tests.** `TestWatchIsStaleDuringAClockStepAndThenRecovers` fails without the fix. `TestBriefClockMeasurementCausesNoEvent`
guards the hourly measurement.

**Reproduction.** Both `watch-after-clock-step.mjs`: population 0 before, 4 after. `paused-watch-removes-providers.mjs`: 4 removals
while synchronized before, none after. That script is also the first lead of the clients' tester.

**Cost.** A pass over the watched records after a clock step.
