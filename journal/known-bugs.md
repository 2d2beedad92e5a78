# Known bugs

Model testers found the bugs in [bugs/](bugs), which has one file for each. Letters name the kind: W wrong answers and lost data, H halts and holes,
M other promises, A to C earlier audits, T tests that failed at random, and N later finds. This page lists what is open.

## With a test that is expected to fail

Scripts are in `test/knownissues`. `go test ./... -v | grep 'known issue'` shows the Go tests.

| Bug | Test |
|---|---|
| A2: a restore while the authorities are down | `TestBackupYieldsToWithdrawalWhileTheDirectoryIsDown` |
| A2: a second restore in that outage. The node's own unverified record makes the cohort look conclusive | `second-restore-keeps-withdrawn-topic.mjs` |
| A2: a restore reverts a change that the cohort no longer holds | `TestBackupYieldsToChangeThatTheCohortNoLongerHolds` |
| N24, new with the fix of A2: a restarted provider waits 30 s for a directory that has just stalled, but members flag for 15 s | `stalled-directory-omits-providers.mjs` |
| W12: an upgrade drops an unsaved change | `TestUpgradeKeepsAChangeThatWaitsForItsTicket` |
| W3: no peer corrects restored ledgers; backups predate a change of the authorities | `TestRestoredLedgerThatNoPeerCorrectsKeepsOneHistory`, `TestLedgerFromBeforeAChangeOfTheAuthoritiesRestarts` |
| N6: a restore of all authorities undoes bans | `TestKnownIssueRestoreOfAllAuthoritiesUndoesBans` |
| A third of a cohort rolls back | `TestRollbackOfMostMembersLosesNoSavedRecordSilently` |
| A6: a provider without a ticket | `TestKnownIssueProviderWithoutTicketIsDelayed` |
| No flag for a censored change or withdrawal; a late flag for short leases | `TestCensoredChangeOrWithdrawalIsFlagged`, `TestCensoredRenewalOfAShortLeaseIsFlaggedOneReadHorizonBeforeTheExpiry` |
| W7: a paused machine, two wrong authorities, a common error of the members | `TestSynchronizedClockIsWithinItsAllowance` |
| Repeated samples are biased | `TestRepeatedSamplesResistSelectiveWithholding` |
| W29: `resume` with `count=50` | `TestResumeRejectsTheDefaultCountOfALookupWithAnother` |
| B4, B5: a cohort stays down after CPU starvation | `starvation.sh` |
| The authorities' clocks ran ahead | `TestDirectoryContinuesAfterMostClocksWereAhead` |
| An extension needs more than a quorum | `TestQuorumsOfAllCohortsSufficeForAnExtension` |
| N23, new with the fix of W5: without authorities, seats need a majority within 600 ms, although voters tolerate 2 s | `member-skew-blocks-restart.mjs` |
| New with the fix of H9: the limit of 8,192 consensus sockets ignores the limit on open files | `idle-connections-exhaust-descriptors.mjs` |
| A damaged `fenced-terms` | `TestHostStartsWithDamagedPromises` |
| M3: on a full disk, a withdrawal removes the topic's file, and with it the pending release | `full-disk-forgets-release.mjs` |
| M7: a burst ends with its last fragment, so overtaken ones count as lost | `reordering-refuses-listings.mjs` |
| H20: only added records count as a download's progress | `download-refused-after-changes.mjs` |
| N12: a late IPv4 address | `late-ipv4-disables-cohort.mjs` |
| Capture of the roster | `TestKnownIssueOneIPv6SiteCountsAsManyHosts`, `TestKnownIssueLongPartitionOfTheAuthoritiesYieldsTheRoster` |
| A full ban list; a full ledger | `TestKnownIssueFullBanListOmitsProviders`, `TestKnownIssueFullLedgerAdmitsNoKey` |
| Credentials of an earlier, smaller set of authorities | `TestKnownIssueTwoOfSevenAuthoritiesSignCredentials` |

## Without such a test

- The timing assumptions of the flag, and the floods that force it or stall a cohort (docs/writes.md). `scenarios/key-flood.json` and `growth-full.json` (B3) are too large for CI.
- Lying or exhausted relays of an IPv6-only provider. A coordinator's lane that stays closed until the next rotation. A damaged last log entry that counts as a torn append.
- A record signature that ZIP-215 accepts and `crypto/ed25519` rejects. Denial of service by about 100 hosts, or by a lying authority's large blocks.
- With 53 liars in 160 seats, 9 of 10,000 simulation seeds have a late receipt (docs/adversaries.md).
- Without the authorities, a node whose virtual machine was paused [refuses its lookups](bugs/w7-seeker-adopts-members-error.md) for up to an hour.
- While a restart of the directory is pending, bans and changes of the authorities wait for up to an hour.
- Superseded authorities can mislead a newcomer that has the first genesis file, and can backdate proofs.
- Under protocol version 2, H7 and most bugs of the ledger's rules remain.

## Suspicions

From reading, unless a run is named:

- With `unverifiedSince` set, a restart after a DELETE and a PUT can withdraw the PUT. A write that was reported as superseded is published if its successor is refused.
  Under a version 2 header, any two unavailable authorities count as "no withdrawal".
- A new advertisement before a restarted provider has read its own record, if its ticket is then refused, can freeze the previous default address.
- Where a drawn lease has ended, the samples that are not refused can favor that shard's other providers.
- The history checker's outage suite refused 403 of 1,166 reads once, at 26df730. It was not repeated after the last fixes of H16, with which a reduced case passes.
- Backups of authorities that are over 2,048 blocks apart may never converge. A superseded set can report a branching chain to a new authority.
- Five wrong DNS records per name exceed the timeout of calls between authorities, and one silent record fails the probe of a consensus port.
  With eight, a first write took 14.5 s instead of 4.1 s (one run).
- Time from members can be over 1 s wrong on asymmetric paths. An overload or a partition can shrink the roster until 20% liars hold a third of the seats.
- Cohorts that hold only leaves can share a probe topic, so one failure may mark them all. `watch --timeout` exits with 0 although no node answered.
- `authority.key` may be accepted with a mode that lets others read it. `--api http://:TOKEN@host` prints the token in errors (seen once).
- In one run with 10 seats and liars, 195 filtered samples were uneven (p about 0.005). Two later runs were even.
- At load averages over 300, launches took up to 123 s, and `TestNetworkRecoversAfterAllAuthoritiesAreRestored`, two tests of pruning, two of memory and one of relays timed out.
- `TestOverloadKeepsGoodputRoundsAndLeases/links` failed in 5 of 40 runs before its fixes, and in 0 of 100 after.

## From unreleased work

Commit cff6254 mixed fixes with features and was never released. Its fixes of A1 to A10, C1 to C11 and T1 to T4 were taken over or written again. It also noted:

| Note | State |
|---|---|
| Certified waivers end B4 | left out: two audits proved exclusions in them |
| 205 fresh subnets delay first tickets | open, as A6 |
| False replica hints and feigned overload refuse lookups | fixed for networks without replicas (H22); feigned overload was not examined |
| A repeated request lost its escalation | [fixed](bugs/repeated-request-delays-escalation.md) |
| A late `ErrTopicLimit` fails a withdrawal; a late release frees a new ticket | addressed with W10 and M3 |
| Under read overload, one member fell 46 s behind | not examined |

## Promises checked on f1cdbf1

A model tester recorded clients' requests under kills, pauses, partitions, clock errors, liars and round trips of 20 to 400 ms, and checked the record.
Its scripts showed N21 and N22. The record itself had no violation of leases, completeness, uniqueness, filters, fairness, receipts, withdrawals, watches or proofs.
It could not show the promises on governance, operations, connectivity and limits.
