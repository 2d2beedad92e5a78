# W3: after a restore of all authorities, complete results lacked saved records

**Found by** a model tester, in two forms. With the nodes running, complete listings had 4 to 7 of 12 providers. With new
serving nodes and the first ones returning later, two cohorts issued receipts for one shard. The documents also admitted that
a quorum of empty authorities signs a second generation 1.

**Cause.** Restored authorities issued generations that existed already. No header committed to its predecessor, so peers
appended the second history to the first, and nothing told the authorities.

**Fix.**
- A header of version 3 has the digest of its predecessor, in the extension field that version 2 preserves. Peers reject a header of
  another history and report both headers to the authorities.
- An authority asks a peer that checks in with a later generation for its header, and the authorities report their latest header to each other.
  It contributes to no header while its ledger lacks a reported one, nor after a start until the peers have had time to check in.
- If all ledgers lack the header, the ledger plans a barrier (`ledger/restart.go`). Its generation, activation and expiry follow
  from the time, so they also cover headers that no peer showed. The gap that it causes is an ordinary one.
  Members seal at a barrier, and providers write to the cohort before it until then.

**Rejected.** Adopting the reported header and handing over from its cohorts needs no outage. But it forks again if any peer holds a later one.

**Cost.** After such a restore the running cohorts continue without rotation until they expire. Lookups are then refused until one header
lifetime plus one longest lease after the report, plus about 40 s. If a second history had started, they are refused for all of that time.
After an ordinary restart, an authority withholds its header signature until over half of the roster has checked in, for at most one
check-in interval plus 3 s. A header is 36 bytes longer, and an authority sends one header per second to the others.

**Remaining.**
- If no peer of the first history reaches the authorities, they cannot tell the restore from an outage. Lookups of the second history can
  lack saved records until such a peer appears, and for the few seconds until the barrier activates (`TestRestoredLedgerThatNoPeerCorrectsKeepsOneHistory`, expected to fail).
- Lost decisions are in [N6](n6-restore-undoes-decisions.md), and backups from before a change of the authorities or of distant heights in
  [row 15](l15-restored-authorities.md).
- Nodes of the released version report no header. While an authority runs that version there is no barrier, and the others only stop issuing headers.

**Found in the first version of this fix** by a model tester:
- A restored ledger of version 2 could not activate version 3, on which the barrier depended, because its pending draw blocks proposals. The
  barrier now needs only that all authorities know it. The tester's recovery took 277 s before, and 163 s after.
- A replacement during the wait for the barrier made `verify` reject genuine proofs of the lost history, and a ban had no effect. Both now wait for the barrier, and `status` says so.
  The tester's script needs the replacement to apply during the wait, so it cannot finish its setup any more.
- During the wait, the authorities referred new peers only to the members in their backups. They now fetch the running cohorts' descriptors
  from the peers that check in (`TestRestoredAuthoritySuppliesTheDescriptorsOfTheRunningCohorts`). First-time listings went from 0 to 5 of 5.
- A lead: the first report, from a liar or a peer that was offline, could be an expired header, which started the outage at once. A later
  report now postpones the barrier until it is drawn (`TestLaterReportPostponesTheBarrier`).

**Tests.** `TestNetworkRecoversAfterAllAuthoritiesAreRestored` and `TestTwoHistoriesBecomeOneWhenTheirPeersMeet` require the recovery.
`TestBarrierFollowsEveryHeaderOfALostHistory`, `TestOwnOrUnsignedHeadersCauseNoRestart` and `TestPeerDoesNotJoinTwoHistories` cover the rules, as do
`TestNoDraftOfTheLedgerCausesARestart`, `TestLedgerOfVersion2RestartsOnceAllAuthoritiesKnowHow`, `TestChangesThatNeedAHeaderWaitForTheBarrier` and
`TestCohortServesItsProvidersUntilABarrierSealsIt`.

**Reproductions.** The first failed for the tester in 5 of 5 runs. In two runs now, 0 of 400 and 6 of 336 listings were refused, and none lacked a provider. The second
required, as part of its setup, that the restored authorities are healthy and start a second history. It now only waits for that, and keeps its verdict. It passes.
A model tester noted that it would now also pass if every listing were refused; the two end-to-end tests require the recovery.
