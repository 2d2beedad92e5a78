# H19: a damaged version byte left the seat vacant

Found by a model tester, who flipped one bit at offset 13 of a seat log.

**Cause.** The version has no checksum, and only `ErrCorrupt` made the seat replace its log.

**Fix.** The seat replaces any unreadable log, and catches up. It renames the file instead of deleting it, since a later release may have written it.

**Test.** `TestMemberWithADamagedLogVersionCatchesUpAndVotes` fails without the fix. `damaged-log-version.mjs` failed for the tester, and passes.

## Other damaged files, which the documents admitted

| Case | Verdict |
|---|---|
| `retired-seats` stops the node | Fixed: the list is discarded, because catch-up protects a seat from an earlier process. `TestMemberWithADamagedListOfRetiredSeatsStartsAndVotes` fails without the fix. |
| `fenced-terms` stops the node | [Fixed later](l30-damaged-files.md). |
| A damaged last log entry passes for a torn append | No loss within the assumptions (by reading). The result is an old disk, and every restarted seat catches up before it votes. |
| Windows cannot sync a directory | Not tested. A lost rename is an old disk too. |

**Cost.** The renamed log stays on disk.
