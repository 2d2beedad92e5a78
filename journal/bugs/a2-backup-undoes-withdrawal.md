# A restored backup undid a withdrawal

Under protocol version 4, the second restore in one outage is fixed by [the content version](../content-version.md). Some tests have new names.

- **Found by:** a model tester, with a history checker.
- **Symptom:** a provider that was restored over one longest lease after its withdrawal, or during a cohort's gap, was listed again.
- **Cause:** only the cohort knew of the withdrawal, so the node could not tell a restore from a long shutdown.
- **Fix:** from version 3 on, the release of a ticket carries the withdrawal's issue time, and the ledger keeps it for 30 days.
  A resumed node asks f+1 authorities whenever the cohort can have deleted or lost a later record. Their ledgers must be dated
  after its start. State that is older than 30 days is not published until the next request.
- **Format:** `TicketRequest` has an optional third element, a batch an optional list of withdrawal times, and the ledger a map.
  All three are encoded as before under version 2. `FindWithdrawal` is a new method.
- **Cost:** a node that was off for over one longest lease waits for a new block, or for 9 s if the authorities are down. One that was
  off for over 30 days needs a request. The ledger holds up to 2^20 entries.
- **Tests:** `backup_test.go` in `internal/node/write/provider`, which failed before the fix, and `withdrawal_test.go` in the ledger and the authority.
- **Reproduction:** the checker's suites `disk` and `restoregap` failed at f1cdbf1, and pass with seed 1.

A model tester then showed that a node asked only under a header of version 3, so a return to version 2 hid the ledger's entries.
It now always asks (`TestBackupYieldsToWithdrawalAfterAReturnToVersion2`). Under version 2, an authority without the method counts as "none".

The first version waited 30 s for silent authorities. A model tester restarted members and providers together: the members' flag ended first, and complete
results were empty. The wait now ends after 9 s (`TestSilentDirectoryDelaysALapsedAdvertisementForLessThanTheRestartFlag`).

## Rejected

| Option | Fault |
|---|---|
| Cohorts keep withdrawals for weeks | Every handover would carry them. |
| The ledger's own time, and a new ticket clears the entry | A late release would end a later advertisement, so that would have to wait for the authorities. |
| Wait for the authorities without a limit | In their outage, complete results would lack every provider that returns after ten minutes. |
| A sketch that never misses a withdrawal | A flood makes every answer "perhaps withdrawn", which keeps honest providers out. |

## Three remainders

A model tester and reading found them. Each test is in `backup_test.go`, and failed without its fix.

| Symptom | Fix | Test |
|---|---|---|
| A backup reverted a change that had lapsed, or that a gap hid. | The ledger also keeps the time of the latest change. A node with older state says so and publishes nothing. | `TestBackupYieldsToChangeThatTheCohortNoLongerHolds`, `TestBackupYieldsToChangeThatALostCohortHolds` |
| A backup undid a withdrawal while the authorities were down, or under version 2. | A file holds its own birth time, which no copy keeps. A copy waits for the authorities without a timeout, and under version 2 for a request. | `TestBackupYieldsToWithdrawalWhileTheDirectoryIsDown`, `TestCopyWaitsForARequestUnderVersion2` |
| A second restore took the first one's record for a later advertisement, and kept it for good. | One bit of the issue time marks a record that the authorities have not confirmed. A run that adopts it asks them too. | `TestSecondRestoreInAnOutageYieldsToLaterWithdrawal` |

- **Load:** reports first shared the queue and the subnet's budget with ticket claims, and could have crowded them out. They now have their own budget, and wait while half
  a batch is queued (`TestReportsOfChangesKeepNoTicketClaimOut`). A report also claimed the slot at first, so a late one undid a release (`TestLateReportOfAChangeBindsNoSlot`).
  The directory's throughput under reports was not measured.
- **False copies:** a birth time survived a rename, a change of owner and a remount on ext4, tmpfs and overlayfs; others were not tried. One that is unknown, differs by up to 20 ms,
  or changes with the file's own rename shows no copy (`TestOnlyAReliableBirthTimeShowsACopy`). A file from a lower layer that overlayfs has copied up counts as one.
- **Format:** under version 3, a claim with units can be dated, and the ledger's entry and the reply to `FindWithdrawal` have a second time. The file has five more optional fields.
- **Cost:** one vote of the authorities per change, for 8 changes of a topic and then once in 5 minutes. An issue time is up to 3 ms late.
  A current copy, such as a moved directory, is not published while the cohort lacks its record and the authorities are down, or the network runs version 2.
- **Reproduction:** `second-restore-keeps-withdrawn-topic.mjs` failed at 2d30f40. Its first restore now publishes nothing. With hard links in place of copies, which keep
  the birth time as a snapshot does, it passes. A script that restores hard links from before a lapsed change failed at 2d30f40, and passes.

A model tester found two regressions of these fixes on real processes. Each test failed before its fix, and each script passes.

- After a DELETE and a PUT of the same content, a restore in an outage took that PUT for a lost change, and withdrew it. Only a withdrawal now ends an adopted record
  (`TestRestoreInAnOutageKeepsContentThatWasAdvertisedAgain`, `marked-record-withdraws-current-content.mjs`).
- A pending PUT was stored as part of the copy, so a restart made it wait too. Its file now holds nothing of the copy (`TestRequestOnACopySurvivesARestart`, `copy-drops-pending-put.mjs`).

## What remains

**A snapshot of the disk, restored while the authorities are down.** Compare two histories in which a node starts after one longest lease. In one, it was off.
In the other, it withdrew, and its disk was then rolled back. Its files, their metadata and the cohort's replies are equal, and the authorities give none. So it acts alike in both.
If it publishes, the second lists a withdrawn provider. If it waits, the first lacks a running one, and after a power failure of the whole network every complete result is empty.
Neither is a refusal: only a cohort can mark a result, and a provider that could make it do so could refuse every lookup. The node publishes, and withdraws once the authorities answer
(`TestSnapshotYieldsToWithdrawalWhileTheDirectoryIsDown`). Cohorts that kept each last record until its ticket expires would close this outside gaps, but hold it 24 times as long. That was not built:
it changes the rule by which all members delete records, and so their certified state, and every handover would carry those records.

If a second restore follows in that outage, and the later write was a change, the snapshot's content stays. The directory holds no content, so this looks like a change back
to it (`TestSecondRestoreInAnOutageYieldsToLaterChange`). A digest in the directory would not decide it, because that change back can be unreported. The record would have to state the time of its last change.
An attempt let any later change end an adopted record with the file's content. That test then passed, and `TestRestoreInAnOutageKeepsContentThatWasAdvertisedAgain` failed:
a saved advertisement was withdrawn after a single restore. Both histories have the same file, the same marked record and a later change in the directory. The attempt was undone.

The same holds for a copy of a file from an earlier release, and wherever birth times are not read: outside Linux, and on file systems without them. Under version 2 such a restore is never corrected.

**A write that was not reported.** The disk is lost while the authorities are down, within the seconds of a report, or while the rate limit defers one. Only a backup from after the last reported write is then published.
The node's files and the network's replies equal those of a current copy (`TestBackupYieldsToWriteThatWasNeverReported`). Failing each write until its report is confirmed would
close this, but no change or withdrawal could then succeed in an outage of the authorities.
