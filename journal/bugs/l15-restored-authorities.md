# Row 15: restored authorities, and past authority sets

**Found by** an earlier audit and model testers. [W3](w3-all-authorities-restored.md) describes the restart of the directory.

## Backups from before a change of the authorities: fixed unless the quorum grew

**Cause.** An authority that knew of a change that its ledger lacked signed nothing. That keeps one restored authority of a small first
set from forking the chain (W2), but also halted the directory after a mere move.

**Fix.** Such an authority still votes if it belongs to the current set, and its ledger's quorum is at least as large as the current one
(`Engine.CanContinue`), and a quorum of the current authorities has such a ledger ([N112](n112-retired-keys-fork-a-restored-authority.md)). Their batches hold only a header of the current set,
whose replacements the ledger applies. The barrier bounds the retired set in `current-genesis.json`, so genuine proofs of the lost history still verify.

**Cost.** If a quorum is restored while the one authority with the latest chain is down, they restart the directory instead of waiting for it.
A retired key counts again as one signer of tickets for a ticket lifetime, and of invitations until it is banned.

**Tests.** `TestLedgerFromBeforeAChangeOfTheAuthoritiesRestarts`, formerly expected to fail, and `TestBackupsFromBeforeAReplacementRestartTheDirectory`.
The script of N6, whose backups predate a replacement, halted before and now recovers.

**Open.** After a growth of the quorum, or the replacement of a third, the current authorities cannot decide the old ledger's next block without
retired keys, or can do so while a newer chain runs. That needs a new CometBFT chain that starts with the current set, and an agreement on when to
start it (`TestKnownIssueBackupsFromBeforeAGrowthOfTheAuthoritiesHalt`). One copy of a later `chain/` avoids the halt.

## Backups over 2,048 blocks apart: open

Reproduced by `TestKnownIssueBackupsOfDistantHeightsHalt`. No f+1 authorities offer the same snapshot, and the blocks between them are pruned. The
block hash commits to the batches, not to the state, so a single authority's snapshot cannot be verified, and a liar's would replace the ledger.
The directory halts until the operators copy the newest `chain/` to all, as the guide says (`TestAuthoritiesContinueFromCopiesOfOneChain`).

## Restored ledgers that no peer corrects: impossible without a new assumption

Authorities with empty ledgers, which only new peers reach, have exactly the inputs of a launch. With a backup, they have those of a restart after
which the former peers are gone. Either they issue headers in both cases, or they wait a header lifetime and a longest lease, 70 minutes, in both,
and so at every launch. The second history ends when one peer of the first appears (`TestRestoredLedgerThatNoPeerCorrectsKeepsOneHistory` fails until then).

## New bans during a restart: impossible without a second history

Only a header can reach the running cohorts, and it would have to continue a history of which the ledger may lack the latest headers. The
alternative, to activate the barrier at once, refuses all lookups for 70 minutes to enforce one ban. Bans of the lost history stay in force meanwhile.
`TestKnownIssueBanWaitsForAPendingRestart` is expected to fail.

## A past set signs another history for a newcomer: impossible without a new assumption

A peer or a new authority that has only the first genesis file sees two chains of replacements with valid signatures from the same root. Nothing
but a later genesis file tells them apart. That includes a branch that a superseded set reports to a new authority, which by reading
stores it in `current-genesis.json`. With the published file, `adoptReplacements` rejects a chain that does not extend it.
`TestKnownIssueSupersededAuthoritiesMisleadANewcomer` is expected to fail: a peer that receives the forged branch first then rejects the genuine one.
