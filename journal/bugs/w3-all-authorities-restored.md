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
  from the time, so they also cover headers that no peer showed. Nodes need no new rule for it: the gap that it causes is an ordinary one.

**Rejected.** Adopting the reported header and handing over from its cohorts needs no outage. But it forks again if any peer holds a later one.

**Cost.** After such a restore the running cohorts continue without rotation until they expire. Lookups are then refused until one header
lifetime plus one longest lease after the report, plus about 30 s. If a second history had started, they are refused for all of that time.
After an ordinary restart, an authority withholds its header signature until over half of the roster has checked in, for at most one
check-in interval plus 3 s. A header is 36 bytes longer, and an authority sends one header per second to the others.

**Remaining.**
- If no peer of the first history reaches the authorities, they cannot tell the restore from an outage. Lookups of the second history can
  lack saved records until such a peer appears, and for the few seconds until the barrier activates.
- If the backups predate a change of the authorities, the directory stays halted, because that set is superseded.
- Bans, revocations and parameter changes since the backups are lost with the ledgers. This was also the tester's lead.
- Nodes of the released version report no header, and version 2 has no barrier. There the authorities only stop issuing headers.

**Tests.** `TestNetworkRecoversAfterAllAuthoritiesAreRestored` and `TestTwoHistoriesBecomeOneWhenTheirPeersMeet` require the recovery.
`TestBarrierFollowsEveryHeaderOfALostHistory`, `TestOwnOrUnsignedHeadersCauseNoRestart` and `TestPeerDoesNotJoinTwoHistories` cover the rules.

**Reproductions.** The first failed for the tester in 5 of 5 runs. Now all 400 listings are complete, with 12 providers. The second
required, as part of its setup, that the restored authorities are healthy and start a second history. It now only waits for that, and keeps its verdict.
