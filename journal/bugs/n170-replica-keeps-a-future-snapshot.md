# N170: a replica kept a snapshot from the future after its clock was set back

**Found by** a developer from reading, while examining [N103](n103-write-saved-before-a-future-snapshot.md), and shown on real processes.

**How it showed.** Members restarted 2 minutes fast without authorities, and one of them watched a topic. The clocks were corrected, and a provider withdrew.
15 s after the save, that node's complete sample still held the provider, and its watch was `synchronized`. No peer lied.

**Cause.** Only the arrival of a snapshot checked that it was not from the future. One that was held already counted as fresh, and outranked every later one, until its timestamp.

**Fix.** Local samples and watches use no snapshot that is over 2 s ahead. A follower with a verified clock discards such snapshots before each poll,
also on a serving replica. Its watches then forget their timestamps, by which they would ignore the next snapshots.

**Cost.** After such a correction, watches are `stale` and samples use the network until the next snapshot has loaded.

**Remains.** `watch --api` never sets back its estimate of the node's time, because delayed events look the same. Until it is started again, it ends
leases early by the correction, or stays `stale`. `TestKnownIssueRemoteWatchStaysStaleAfterTheNodeWasSetBack` is expected to fail.

**Tests.** `TestLocalReplicaAndWatchShowAWithdrawalAfterTheirClockWasSetBack` and `TestLocalSnapshotIsUnusableOnceTheClockIsSetBackBehindIt` fail without the fix.
On real processes, the sample and the watch had 4 providers before the fix and 3 after it, in one run each. The second release passed, since its cohort saved nothing for the 2 minutes.
