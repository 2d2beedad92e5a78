# Row 30: damaged files of a seat

**Found by** an earlier audit. A node with a damaged `cohort/fenced-terms` did not start, so its leases lapsed.

**Cause.** A witness that forgets a fence counts as a liar, and the node had no safe value for the lost list.

**Fix.** The witness assumes that it has fenced every term that began before its start. Its next fence replaces the file, with a floor that covers those terms.

| Situation | Verdict |
|---|---|
| Damaged `fenced-terms` | **Fixed.** Damage that still decodes, which no checksum detects, equals a [restored witness](l14-rollback-of-a-third.md). |
| Damaged `retired-seats` | [Fixed earlier](h19-damaged-log-version.md). |
| A synced last log entry is damaged | **Impossible to tell from a torn append without a second sync per vote**, which would not bring the entry back. The log is then one entry old, and every restart catches up from the cohort. Loss needs [the same damage on every member that replies](l14-rollback-of-a-third.md). |
| Windows cannot sync a directory | **Impossible** there, and not run. A lost rename leaves an older log, which catch-up covers. |

**Cost.** While the file is damaged, the peer signs no extension of the terms that were running at its start. After a fence has replaced it, a restart within 48 hours leaves the peer without extensions until then.

**Tests.** `TestHostStartsWithDamagedPromises`, which was expected to fail, and `TestWitnessWithLostPromisesExtendsOnlyLaterTerms`.

**Reproduction.** The node exited with code 1 before the fix, and became ready after it.
