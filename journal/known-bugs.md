# Known bugs

Model testers found the bugs in [bugs/](bugs), which has one file for each. Letters name the kind: W wrong answers and lost data, H halts and holes,
M other promises, A to C earlier audits, T tests that failed at random, and N later finds, and L limits that the documents admitted. This page lists what is open.

## With a test that is expected to fail

Scripts are in `test/knownissues`. `go test ./... -v | grep 'known issue'` shows the Go tests.

| Bug | Test |
|---|---|
| [A2](bugs/a2-backup-undoes-withdrawal.md): a disk snapshot while the authorities are down; two restores in one outage | `TestSnapshotYieldsToWithdrawalWhileTheDirectoryIsDown`, `TestSecondRestoreInAnOutageYieldsToLaterChange` |
| [W12](bugs/w12-backup-with-pending-write.md): an upgrade drops an unsaved change | `TestUpgradeKeepsAChangeThatWaitsForItsTicket` |
| [W3](bugs/l15-restored-authorities.md): no peer corrects restored ledgers | `TestRestoredLedgerThatNoPeerCorrectsKeepsOneHistory` |
| Backups of the authorities predate their growth, or are far apart | `TestKnownIssueBackupsFromBeforeAGrowthOfTheAuthoritiesHalt`, `TestKnownIssueBackupsOfDistantHeightsHalt` |
| [A third of a cohort rolls back](bugs/l14-rollback-of-a-third.md), and no intact member answers | `TestRollbackOfMostMembersLosesNoSavedRecordSilently` |
| [A6](bugs/l11-provider-without-a-ticket.md): a provider without a ticket | `TestKnownIssueProviderWithoutTicketIsDelayed` |
| [A censored change or withdrawal](bugs/l4-censored-change.md) is flagged late or never | `TestCensoredChangeOrWithdrawalIsFlagged`, `TestCensoredChangeOfAShortLeaseIsFlagged` |
| [A censored short lease](bugs/l22-short-lease-flag.md) is flagged after its expiry | `TestCensoredRenewalOfASixSecondLeaseIsFlaggedByTheExpiry` |
| [W7](bugs/w7-members-state-their-error.md): a paused machine; an error that the node shares with most members | `TestSynchronizedClockIsWithinItsAllowance` |
| [N73](bugs/n73-unmeasured-members-leave-a-wrong-clock.md): members without error bounds leave a clock behind, or undo NTP's step | `TestKnownIssueUnmeasuredMembersLeaveAClockBehind`, `TestKnownIssueMembersUndoTheCorrectionOfAFastBoot` |
| [Repeated samples are biased](bugs/admitted-refusals-and-redraws.md) | `TestRepeatedSamplesResistSelectiveWithholding` |
| [B4, B5](bugs/b4-cohort-stays-down.md): a cohort stays down after CPU starvation | `starvation.sh`, `TestStarvedCohortRecoversWithinTenSeconds` |
| [A flood of keys](bugs/l1-key-flood.md) stalls a cohort; [late receipts](bugs/l19-late-receipts-at-the-fault-limit.md) at the fault limit | `TestKnownIssueLiarsAloneDelayReceiptsOrLookups` |
| [Admitted keys force the flag](bugs/l5-forced-flag.md) | `TestKnownIssueAdmittedKeysForceTheFlag` |
| [N50](bugs/n50-member-never-catches-up.md): a member does not catch up under read overload | `TestMemberCatchesUpDuringReadOverload` |
| [A closed lane](bugs/l31-closed-lane.md) | `TestLaneReopensAfterItsCoordinatorLosesASentBatch` |
| [The authorities' clocks ran ahead](bugs/l18-clocks-that-ran-ahead.md) | `TestDirectoryContinuesAfterMostClocksWereAhead` |
| [An extension needs more than a quorum](bugs/l2-extension-threshold.md) | `TestQuorumsOfAllCohortsSufficeForAnExtension` |
| [A non-canonical batch of version 1](bugs/l25-upgrade-from-version-1.md) | `TestKnownIssueNonCanonicalBatchIsNotReplayed` |
| [Capture of the roster](bugs/l16-roster-capture.md) | `TestKnownIssueOneIPv6SiteCountsAsManyHosts`, `TestKnownIssueLongPartitionOfTheAuthoritiesYieldsTheRoster`, `TestKnownIssueShrunkenRosterYieldsAThirdOfTheSeats` |
| A full ban list; a full ledger | `TestKnownIssueFullBanListOmitsProviders`, `TestKnownIssueFullLedgerAdmitsNoUninvitedKey` |
| [Credentials of an earlier, smaller set of authorities](bugs/l26-old-credentials.md) | `TestKnownIssueTwoOfSevenAuthoritiesSignCredentials` |
| Floods of [a server](bugs/l28-floods-of-one-server.md) or [a relay](bugs/l13-exhausted-relays.md) | `TestKnownIssueAHundredHostsTakeTheCapacityForLookups`, `TestKnownIssueManyHostsExhaustTheWriteReserve` |

## Without such a test

- The [timing assumptions of the flag](bugs/l3-timing-of-the-flag.md), and a [crash shortly before a lease ends](bugs/l20-restart-before-the-lease-ends.md). `growth-full.json` ([B3](bugs/b3-growth-under-load.md)) is too large for CI.
- A restore of all authorities forgets later withdrawals, decisions from before version 3, and bans beyond the latest 128. While its restart is pending, new bans wait for up to an hour.
- New with [N61](bugs/n61-last-vote-blocks-a-restore.md): three authorities lost `chain/`, the fourth returned 45 s later, and all stalled (one run).
- A write whose report never reached the authorities is not remembered. An unsaved withdrawal on an unmeasured clock is dropped at a restart if the disk had missed a renewal (from reading).
- After most members restarted together without the authorities, a node whose clock is over 2 s wrong refuses lookups until they return.
- Superseded authorities can mislead a newcomer that has the first genesis file, and can backdate proofs. A lying authority can propose large blocks.
- [Any local user](bugs/l27-loopback-api-without-a-token.md) can use an API without a token. Behind a proxy that cleans paths, [plain HTTP clients](bugs/n82-proxy-changes-the-topic.md) must write a name with a slash as its ID.
- Under protocol version 2, H7, most bugs of the ledger's rules and those of the members' time remain.
- Some [tests stay eased](bugs/l36-eased-tests.md). The fairness under each lying behavior with ground keys has not been measured since certified lanes.

## Suspicions

From reading, unless a run is named:

- Before serial rounds, the history checker's outage suite failed in 3 of 3 runs on two shared cores, without a wrong answer. Twice the cores stayed saturated after the authorities
  returned, as in B4, and once 2 of 1,616 reads were stale. With serial rounds it passed its only run.
- Serial rounds take slow links for a lack of CPU time: with 350 ms links, dead seats and pauses, 47 and 49 writes were saved instead of 57 and 54. Three liars may occupy every serial slot.
- An authority that is restored from its key can vote on a superseded ledger, so two stolen retired keys might fork it.
- `no-cohort-growth.json` once had complete results without running providers, at a load average over 700. Its first header came after 110 s, and the providers probably lacked tickets.
- Where a drawn lease has ended, the samples that are not refused can favor that shard's other providers. Filtered samples were uneven in two runs (p about 0.005; dispersion 2.09), and even in others.
- A catch-up discards a sealed member's certificates while the sealing header is missing. Members at their egress budget can refuse descriptors while they serve lookups.
- A header that is over 8 s late refuses lookups briefly (seen). Restarting an authority resets its three-day timer for a new protocol version.
- A failed report of a change is repeated without its rate limit, and a clean stop can lose the last report. A provider can miss a barrier that arrives after a later header.
- Distant authorities and drift may push the members' error bounds past their limit within an hour's outage. An HTTPS relay with round trips of 600 ms refuses with `clock` (simulated).
- Relayed nodes cannot ask for a suspect cohort, so their `/healthz` can miss one. Cohorts that hold only leaves can share a probe topic, so one failure may mark them all.
- 100 concurrent filtered routing requests took a seeker to 157 MiB. `external-port` is never cleared.
- At load averages over 200, `TestMemoryLevelsOffWithShortLivedTopics` and other tests in real time timed out.

## From unreleased work

Commit cff6254 mixed fixes with features and was never released. Its fixes of A1 to A10, C1 to C11 and T1 to T4 were taken over or written again. It also noted:

| Note | State |
|---|---|
| Certified waivers end B4 | left out: two audits proved exclusions in them |
| 205 fresh subnets delay first tickets | open, as A6 |
| False replica hints and feigned overload refuse lookups | fixed for networks without replicas (H22); feigned overload was not examined |
| A repeated request lost its escalation | [fixed](bugs/repeated-request-delays-escalation.md) |
| A late `ErrTopicLimit` fails a withdrawal; a late release frees a new ticket | addressed with W10 and M3 |
| Under read overload, one member fell 46 s behind | partly fixed, as N50 |

## Promises checked

Model testers recorded clients' requests under kills, pauses, partitions, clock errors and liars, and checked the records. The latest ran on 2d30f40,
with 19 and 37 seats, censoring liars, and 2,200 providers through a split and a merge.

| Promises | Result |
|---|---|
| Signatures and leases, receipts, withdrawals, uniqueness, fairness, filters, listings, handovers, proofs | held |
| Completeness and watches | held with spare CPU time; on saturated cores, [N40](bugs/n40-slow-path-misses-descriptor.md) |
| Resuming; lookups without authorities | [N88](bugs/n88-rejected-lease-ends-resume.md) and [N70](bugs/n70-members-baseline-blocks-recovery.md), both fixed since |
| Recovery after a lost quorum | inconclusive |
| Scale, hot topics, hourly churn, changing addresses, damaged files, operations | not checked |
