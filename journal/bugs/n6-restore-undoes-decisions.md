# N6: a restore of all authorities undid bans, revocations and parameter changes

**Found by** a model tester. After a restore from backups, banned keys, a banned subnet and a revoked invitation were admitted again.

**Cause.** The decisions were only in the lost blocks. A header had salted fingerprints of ticket holders, and no subnets or invitations.
The restored ledger also took a key whose ticket it did not know for one without a ticket, so even a new ban left that key out of the headers.
Another model tester showed that on real processes: such a provider was still listed 100 s after its ban.

**Fix.** From version 3 on, the second extension field of a header lists the latest decision on each parameter, and the latest 128 bans, unbans and
revocations, each with its time (`ledger/decisions.go`). During a restart the ledger merges the list of every reported header into its own, and the
later decision on a subject prevails. An authority signs no header while its ledger lacks a reported decision. For one ticket lifetime after a
restart, any key counts as a possible ticket holder.

**Gaps in the first version**, found by a model tester:
- A decision that removed no key was in no header until the next rotation. It now gets a header of its own, which changes no cohort (`TestDecisionThatRemovesNoKeyGetsOneHeader`).
  A restore in the few seconds before that header still loses it.
- A restored ledger of version 2 forgot its list at each decision, so the reported header undid a new unban (`TestUnbanOnARestoredLedgerOfVersion2Lasts`).

**Rejected.** Taking `Header.Parameters` can undo a change that the backup has and no header shows yet, and covers no subnet or invitation.

**Cost.** Every later header and proof grows by about 60 bytes per decision, to under 8 KiB with 128 bans, and shows the banned subnets.

**Remaining.** Decisions from before version 3, and those beyond the latest 128, must be approved again
(`TestKnownIssueRestoreForgetsADecisionThatNoHeaderLists` and `TestKnownIssueRestoreForgetsBansBeyondTheLatest`, expected to fail). A key that the backup lacks, in a banned
subnet or with a revoked invitation, can use an earlier ticket until it checks in or the ticket expires.

**Tests.** `TestRestoreOfAllAuthoritiesKeepsTheirDecisions` replaces the expected failure. `TestLaterDecisionOfEitherHistoryPrevails` and
`TestHeadersListTheLatestDecisionsAndAllParameters` cover the rules. The tester's script failed before. It now passes: both banned keys were
in the policy 5 s after the restore, and complete listings, which resumed after the barrier, had none of the 3 excluded providers.
