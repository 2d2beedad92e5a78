# Known bugs

Model testers found the bugs in [bugs/](bugs), which has one file for each. Letters name the kind: W wrong answers and lost data, H halts and holes,
M other promises, A to C earlier audits, T tests that failed at random, and N later finds, and L limits that the documents admitted. This page lists what is open.

## With a test that is expected to fail

Scripts are in `test/knownissues`. `go test -timeout 30m ./... -v | grep 'known issue'` shows the Go tests.

| Bug | Test |
|---|---|
| [A2](bugs/a2-backup-undoes-withdrawal.md): a disk snapshot while the authorities are down | `TestSnapshotYieldsToWithdrawalWhileTheDirectoryIsDown` |
| [A2](bugs/a2-backup-undoes-withdrawal.md): a write whose report never reached the authorities | `TestBackupYieldsToWriteThatWasNeverReported` |
| [A restored node restarts before it has read its cohort](content-version.md#what-remains), and drops a request | `TestKnownIssueRestartDropsARequestOnAnOutdatedDisk` |
| Only under protocol version 3: [N120](bugs/n120-undated-request-is-dropped.md#what-remains), [N160](bugs/n160-dated-change-is-dropped.md#what-remains), [N161](bugs/n161-snapshot-overrides-unreported-write.md), and two restores in one outage | `go test ./internal/node/write/provider -protocol-version 3` |
| [W3](bugs/l15-restored-authorities.md): no peer corrects restored ledgers | `TestRestoredLedgerThatNoPeerCorrectsKeepsOneHistory` |
| [N110](bugs/n110-returning-chain-stalls-the-directory.md): the authorities are split between two chains | `TestKnownIssueAuthoritiesThatAreSplitBetweenTwoChainsHalt` |
| [New bans wait for a pending restart](bugs/l15-restored-authorities.md) | `TestKnownIssueBanWaitsForAPendingRestart` |
| [A lying authority's large blocks](bugs/l28-denial-of-service-of-the-directory.md) | `TestKnownIssueLyingAuthorityEnlargesBlocks` |
| Backups of the authorities predate their growth, or are far apart | `TestKnownIssueBackupsFromBeforeAGrowthOfTheAuthoritiesHalt`, `TestKnownIssueBackupsOfDistantHeightsHalt` |
| [A third of a cohort rolls back](bugs/l14-rollback-of-a-third.md), and no intact member answers | `TestRollbackOfMostMembersLosesNoSavedRecordSilently` |
| [A6](bugs/l11-provider-without-a-ticket.md): a provider without a ticket | `TestKnownIssueProviderWithoutTicketIsDelayed` |
| [A censored change or withdrawal](bugs/l4-censored-change.md) is flagged late or never | `TestCensoredChangeOrWithdrawalIsFlagged`, `TestCensoredChangeOfAShortLeaseIsFlagged` |
| [A censored short lease](bugs/l22-short-lease-flag.md) is flagged after its expiry | `TestCensoredRenewalOfASixSecondLeaseIsFlaggedByTheExpiry` |
| [W7](bugs/w7-members-state-their-error.md): a paused machine; an error that the node shares with most members | `TestSynchronizedClockIsWithinItsAllowance` |
| [N73](bugs/n73-unmeasured-members-leave-a-wrong-clock.md): members without error bounds leave the time of seats and records behind | `TestKnownIssueUnmeasuredMembersLeaveAClockBehind` |
| [N103](bugs/n103-write-saved-before-a-future-snapshot.md): an unlogged snapshot from before the members were set back | `TestKnownIssueWriteIsSavedBeforeTheTimeOfAnUnloggedSnapshot` |
| [N140](bugs/n140-resumed-samples-favor-a-shard.md): resumed samples favor the shard of an ended lease | `TestResumedSamplesAreUniformAfterALeaseEnded` |
| [Repeated samples are biased](bugs/admitted-refusals-and-redraws.md) | `TestRepeatedSamplesResistSelectiveWithholding` |
| [B4, B5](bugs/b4-cohort-stays-down.md): a cohort stays down after CPU starvation | `starvation.sh`, `TestStarvedCohortRecoversWithinTenSeconds` |
| [A flood of keys](bugs/l1-key-flood.md) stalls a cohort; [late receipts](bugs/l19-late-receipts-at-the-fault-limit.md) at the fault limit | `TestKnownIssueLiarsAloneDelayReceiptsOrLookups` |
| [Admitted keys force the flag](bugs/l5-forced-flag.md) | `TestKnownIssueAdmittedKeysForceTheFlag` |
| [N50](bugs/n50-member-never-catches-up.md): a member does not catch up under read overload | `TestMemberCatchesUpDuringReadOverload` |
| [A closed lane](bugs/l31-closed-lane.md) | `TestLaneReopensAfterItsCoordinatorLosesAPartlySentBatch` |
| [The authorities' clocks ran ahead](bugs/l18-clocks-that-ran-ahead.md) | `TestDirectoryContinuesAfterMostClocksWereAhead` |
| [An extension needs more than a quorum](bugs/l2-extension-threshold.md) | `TestQuorumsOfAllCohortsSufficeForAnExtension` |
| [A non-canonical batch of version 1](bugs/l25-upgrade-from-version-1.md) | `TestKnownIssueNonCanonicalBatchIsNotReplayed` |
| [Capture of the roster](bugs/l16-roster-capture.md) | `TestKnownIssueOneIPv6SiteCountsAsManyHosts`, `TestKnownIssueLongPartitionOfTheAuthoritiesYieldsTheRoster`, `TestKnownIssueShrunkenRosterYieldsAThirdOfTheSeats` |
| A full ban list; a full ledger | `TestKnownIssueFullBanListOmitsProviders`, `TestKnownIssueFullLedgerAdmitsNoUninvitedKey` |
| [Credentials of an earlier, smaller set of authorities](bugs/l26-old-credentials.md) | `TestKnownIssueTwoOfSevenAuthoritiesSignCredentials` |
| Floods of [a server](bugs/l28-floods-of-one-server.md) or [a relay](bugs/l13-exhausted-relays.md) | `TestKnownIssueAHundredHostsTakeTheCapacityForLookups`, `TestKnownIssueManyHostsExhaustTheWriteReserve` |
| [N103](bugs/n103-write-saved-before-a-future-snapshot.md): a cohort waits for the time of a snapshot that it logged while it was fast | `TestKnownIssueCohortWaitsForTheTimeOfALoggedSnapshot` |
| [N102](bugs/n102-distant-members-lose-their-error-bounds.md): drift after a large error bound takes the time of seats and records beyond 1 s | `TestKnownIssueClockDriftsBeyondItsAllowanceAfterALargeErrorBound` |
| [N170](bugs/n170-replica-keeps-a-future-snapshot.md): `watch --api` keeps a node's fast time | `TestKnownIssueRemoteWatchStaysStaleAfterTheNodeWasSetBack` |
| Superseded authorities [mislead a newcomer](bugs/l15-restored-authorities.md) or [backdate proofs](bugs/w4-superseded-set-verifies.md) | `TestKnownIssueSupersededAuthoritiesMisleadANewcomer`, `TestKnownIssueSupersededAuthoritiesBackdateAProof` |
| [N6](bugs/n6-restore-undoes-decisions.md): a restore forgets decisions that no header lists, and bans beyond the latest 128 | `TestKnownIssueRestoreForgetsADecisionThatNoHeaderLists`, `TestKnownIssueRestoreForgetsBansBeyondTheLatest` |
| The [timing assumptions of the flag](bugs/l3-timing-of-the-flag.md): a late or lost escalation | `TestKnownIssueLateOrLostEscalationDelaysTheFlag` |
| A [crash shortly before a lease ends](bugs/l20-restart-before-the-lease-ends.md) | `TestKnownIssueRestartShortlyBeforeTheLeaseEndsLeavesAGap` |
| [N110](bugs/n110-returning-chain-stalls-the-directory.md): a liar that has kept a lost chain stalls the new one | `TestKnownIssueKeptChainStallsTheNewOne` |
| [N130](bugs/n130-pause-starts-serial-rounds.md): pauses with a backlog start serial rounds | `TestKnownIssuePausesWithABacklogSerializeRounds` |
| [N131](bugs/n131-liars-occupy-serial-turns.md): three liars delay receipts while members lack CPU time | `TestKnownIssueLiarsDelayReceiptsInSerialRounds` |
| [Feigned demand](regional-replicas.md) starts replicas, and 32 hosts can keep a hot unsplit topic from them | none |
| [N152](bugs/n152-late-header-bans-servers.md): a late header refuses lookups | `TestKnownIssueLateHeaderRefusesLookups` |
| [A node behind a NAT pool](bugs/nat-pool-is-not-admitted.md) needs an invitation | `TestKnownIssueKeyBehindANATPoolIsNotAdmitted` |
| [N82](bugs/n82-proxy-changes-the-topic.md): a proxy that cleans paths changes a plain client's topic | `TestKnownIssueProxyChangesTheTopicOfAPlainClient` |
| [N204](bugs/n204-puzzle-lowered-before-the-launch.md): a puzzle that is lowered before the first header is ignored | `TestKnownIssuePuzzleLoweredBeforeTheFirstHeaderIsIgnored` |
| [N217](bugs/n217-header-without-its-descriptor.md): the authorities stop between a header and its descriptor | `TestKnownIssueHeaderWithoutItsDescriptorHaltsTheCohort` |
| [N218](bugs/n218-header-that-only-clients-hold.md): only clients hold the last header | `TestKnownIssueClientWithAHeaderThatServersLackIsRefused` |
| [W12](bugs/w12-backup-with-pending-write.md): an upgrade drops an unsaved write if its file is a copy or has no birth time | `TestKnownIssueUpgradeDropsAnUnsavedChangeWithoutItsBirthTime` |
| [N121](bugs/n121-restored-directory-forgets-withdrawals.md): a restore of all authorities forgets some later withdrawals | `TestKnownIssueRestoredAuthoritiesForgetTheWithdrawalOfAStoppedProvider` |
| [N125](bugs/n125-longer-address-needs-a-ticket.md): a change is saved before its ticket covers the longest address | `TestKnownIssueChangeThatFitsTheTicketIsSavedWithoutTheSpareUnit` |
| [N174](bugs/n174-provider-with-two-headers-that-servers-lack.md): a restarted provider with two headers that no server has | `TestKnownIssueProviderWithTwoHeadersThatServersLackIsAbsentAfterARestart` |
| [N190](bugs/n190-libp2p-withdraws-a-topic-that-fits.md), [N191](bugs/n191-withdrawn-libp2p-topic-does-not-return.md): the libp2p router withdraws a topic or shortens its list under a full budget | `TestEachTopicGetsOneAddressBeforeAnyGetsMore`, `TestTopicAboveBudgetReturnsAfterLongerAddress`, `TestKnownIssueTopicAboveBudgetLosesAddressesAfterAChange` |
| New with [N202](bugs/n202-status-passes-after-a-crash.md): `authority status` after a crash and a downgrade | `TestKnownIssuePreviousReleaseCountsAsStoppedAfterACrash` |
| [M10](bugs/m10-total-record-length.md): a record's total length | `TestKnownIssueAdvertisementWithinEachFieldLimitIsRefused` |

## Without such a test

- The flag's [other timing assumptions](bugs/l3-timing-of-the-flag.md): probes that miss every honest member, and a successor that is found late.
- Seeds 1642, 3301 and 9348 of the simulation's sweep miss the 15 s bound on receipts, with liars only ([congestion](congestion.md)).
- Restarts by SIGKILL can exceed a cohort's margin, and with a new port they can cost it its seal ([D19](bugs/d19-rolling-restarts.md)).
- About 2% of first lookups pin a manifest that all liars offer and honest replicas lack, and take 1 to 3 s ([version confirmation](version-confirmation.md)).
- A topic of 250,000 providers [collapses in a burst to 40,000 lookups/s](target-burst.md), and had not recovered 50 s later. New providers are then [missing from complete results](target-exclusion.md), probably for lack of a ticket.
- 2,150 joins per second [overload an authority](directory-and-kademlia-figures.md) that still has an idle core.
- Four lying shared servers and one lying distant member can [get a lookup refused](near-liars.md) by reporting overload. After a heal, a lying parent can [keep its child stale](read-path-overload.md#left-as-it-is) for up to 16 slots.
- A write's timeout can name an outdated cause. Once, on saturated cores, partial samples were refused or short until a redraw ([promise check](promise-check.md)).
- With leases of 120 to 300 s, two of 130 seeds of the coalition's simulation missed a bound on recovery time. Its drawn plans have leases of at most 60 s.
- A restored ledger [halts if no host of its roster sample returns](sampled-roster-review.md).
- If only the root cohort stalls, a hidden last manifest [empties partial samples](redraws.md#a-hidden-last-manifest) once per seeker, or while half of the answering servers lie.
- Partial samples take over 1 s too often at the start of an outage and around draws, and `complete_by` is a loose bound of over 70 minutes ([redraws](redraws.md)).
- A busy topic that merges to one shard [saturates its members](split-bursts.md). A seeker that seldom visits a split topic of over four shards needs three or four round trips.
- `min_capacity`, `issuer` and `reachable` [have no index](rare-matches.md): a 0.1% condition on 250,000 providers costs 7 to 8 MB.
- Backups' probes do not see a stalled disk, so a cohort then [runs about four rounds per slot](hold.md).
- With a [roster sample](sampled-roster.md), no warning says that too few hosts are reachable, and two idle nodes with one key are not detected.
- Liars can hold [40% of a list's first slots](directory-review.md#measured-and-not-changed).
- Long valid proposals make 256 shards [stale up to 0.03% of the time](manifest-review.md#not-fixed). Forged source addresses can [feign demand for shared servers](shared-stripes-review.md).
- One of three runs of `write-collapse` left [414 records unsaved](cpu-at-full-size.md), against at most 31 before. That counts records that were signed again before their receipt. The cause is unknown.
- `authority status` shows no stall in its first 20 s. On FUSE without birth times, an original directory may count as a copy (from reading).
- `growth-full.json` ([B3](bugs/b3-growth-under-load.md)) and the [saturated disk](bugs/n231-scenarios-starve-each-other.md) of 30,720 first advertisements are too large for CI.
- After most members restarted together without the authorities, a node whose clock is over 2 s wrong refuses lookups until they return. [That is intended](bugs/n73-unmeasured-members-leave-a-wrong-clock.md).
- Under protocol version 2, H7, most bugs of the ledger's rules and those of the members' time remain. The `sample --api` of f1cdbf1 [fails against this release](bugs/w29-ignored-input.md), by intent.
- An upgrade from version 1 on [old or empty chains](bugs/n203-old-version-1-chains-start-a-second-history.md) refuses lookups for over an hour.
- On an IPv6-only host with a silent DNS, commands other than `sample` report an invalid value [up to 20 s late](bugs/n193-usage-error-waits-for-the-dns.md).
- Two UPnP faults in a row change the external port, and a router without leases then keeps the former mapping. Lookups on a closed node take 5 s and return `ErrRefused`.
- Some [tests stay eased](bugs/l36-eased-tests.md).

## Suspicions

From reading, unless a run is named:

- Before serial rounds, the history checker's outage suite failed in 3 of 3 runs on two shared cores, without a wrong answer. Twice the cores stayed saturated after the authorities
  returned, as in B4, and once 2 of 1,616 reads were stale. With serial rounds it passed its only run.
- A restored member fetches a missing batch only from its certificate's signers and from coordinators that request votes. Lookups were still refused 35 s after
  two runs of [N215](bugs/n215-restored-members-resume-a-sealed-cohort.md), in which only a sealed member held it.
- In a network without nodes, three or four authorities that were restored from before a replacement had not recovered after 160 s (seen twice).
  `set protocol_version=2` before the activation prints "Nothing to change".
- Without authorities, an exact seeker was still refused with `clock` 39 s after all members had stepped by 25 s and back (seen twice).
- At 128 kbit/s, one download of about 2,000 providers neither ended nor was refused within 252 s (seen). Each attempt that makes progress earns further ones.
- After a change from a symmetric NAT to another kind, the address has no port until the next check-in. After a change of the local address, NAT-PMP may grant another external port.
- Relayed nodes cannot ask for a suspect cohort, so their `/healthz` can miss one. Cohorts that hold only leaves can share a probe topic, so one failure may mark them all.
- 100 concurrent filtered routing requests took a seeker to 157 MiB. A stale `external-port` is offered after each start, until the router has refused it.
- Seen once each: 37 of 50 concurrent libp2p `Advertise` calls for one namespace timed out; an endorsement of another provider is saved without a warning; the dashboard's copy rounds
  capacities above 2^53; `--check` accepts some unusable `relay` and `api-allowed-host` values; 14 flipped bits in a proof's header were accepted, without changing its providers.
- At load averages over 150, tests in real time can time out.

## From unreleased work

Commit cff6254 mixed fixes with features and was never released. Its fixes of A1 to A10, C1 to C11 and T1 to T4 were taken over or written again. It also noted:

| Note | State |
|---|---|
| Certified waivers end B4 | left out: two audits proved exclusions in them |
| 205 fresh subnets delay first tickets | open, as A6 |
| False replica hints and feigned overload refuse lookups | fixed, except that a seeker whose 24 referrals all feign overload is [refused with a calculated probability of 0.8%](false-hints.md) |
| A repeated request lost its escalation | [fixed](bugs/repeated-request-delays-escalation.md) |
| A late `ErrTopicLimit` fails a withdrawal; a late release frees a new ticket | addressed with W10 and M3 |
| Under read overload, one member fell 46 s behind | partly fixed, as N50 |

## Promises checked

[promise-check.md](promise-check.md) has the result for each promise, and [promises-checked.md](promises-checked.md) that of the third release.
