# N160: a restart dropped a stored change after one unstored renewal

- **Found by:** a model tester. It was a regression of [W12](w12-backup-with-pending-write.md)'s fix.
- **Symptom:** a PUT waited for its ticket and ended as `not_saved`. The disk was full during a renewal, or the node was killed while it stored one. After the restart, it renewed the old content for good.
- **Cause:** a renewal is sent before its time is stored, so it looked like a later write. [N120](n120-undated-request-is-dropped.md) covered only requests without a date.
- **Fix:** every file with a pending request and a previous advertisement notes that it can lack renewals, so N120's rule applies. That needs no further write.
- **Cost:** after such a restart, the request waits for the authorities. N120's remainders now include dated requests: under version 2, or if the later write was never reported,
  a disk snapshot with a pending change overrides a later write of exactly the previous content. A refused request that the disk failed to remove is no longer dropped by a later renewal (from reading).
- **Remains:** a copy of such a file still drops its request.
- **Tests:** `TestStoredChangeYieldsToNoUnstoredRenewal` failed before the fix. `TestSnapshotWithDatedChangeYieldsToLaterWrite` covers the other side. The reference model no longer excuses this loss.
- **Reproduction:** the tester's scripts with a full disk (one run) and with a kill (two runs) pass.
