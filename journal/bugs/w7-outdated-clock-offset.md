# W7: a slew or a paused virtual machine left an outdated offset in force

Found by two model testers. Complete results held expired leases, and lookups were then refused for up to 1 h.

**Cause.** Only a divergence of the wall clock from Go's monotonic clock ended a measurement. Linux slews both, and a pause stops both.

**Fix.** The clock also compares with `CLOCK_MONOTONIC_RAW`, which NTP does not slew. A valid certificate that is over 2 s ahead ends the measurement,
in a lookup, a replica's poll or a seat. Stale or missing snapshots only cause a background request to the authorities: ending the measurement
would turn the outage of one cohort into refusals of all topics.

**Rejected.** Measuring every few seconds while the offset is large: every node with a wrong clock would load the authorities for good.

**Remains.** No local clock shows a pause that stops them all. A local replica, or the pin cache, answers from before the pause until the next certificate
arrives, about one round. Without a network that lasts until the snapshot looks 8 s old. Only a round trip per lookup could close that.

**Cost.** One system call per check of the clock. At chrony's highest slew rate, one measurement every 3 s.

**Test.** `TestCertificateFromTheFutureStartsAMeasurement` and `TestStaleSnapshotsStartAMeasurement` fail at f1cdbf1. `TestSlewEndsTheMeasurement` covers the raw clock.
`seeker-clock-slew.mjs` and `clock-not-measured-again.mjs` failed for the testers, and pass. The second does not stop the raw clock as a real pause does,
so only the Go test shows the certificate's effect.

## Related

- **A sample of liars confirmed a slow clock.** Eight of 15 sampled members sufficed. It now takes a majority of all seats: f+1 is too few, since an honest member that
  has not measured its clock can share the error. Without authorities a measurement costs 107 to 160 requests and two round trips, instead of 15 and one.
  A new seeker whose second nearest authority is over 350 ms away starts that query too, until the authorities answer.
  `TestLiarsNeverConfirmSlowClock` shows it.
- **One lying authority and one with a wrong clock** [no longer shift a new node](l10-two-wrong-authorities.md).
- **`Resume` with a slow clock** is no fault at f1cdbf1, which checks the clock first (by reading).
- **The time of an expired cohort** (a lead, by reading): a sole relay that replays an old header needs the keys of a majority of that cohort. Nothing but an authority
  can refute it, and the guarantees assume that every cohort is over two thirds honest.
