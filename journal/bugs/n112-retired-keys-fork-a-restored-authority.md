# N112: a restored authority decided blocks with retired keys

**Found by** a model developer, from reading. After two replacements, an authority that was restored from its key and the two retired keys decided 9 blocks of a
second chain in 10 s. One retired key and one liar did the same.

**Cause.** `Engine.CanContinue` compared only the sizes of the quorums, although retired keys count on a superseded ledger.

**Fix.** An authority votes on such a ledger only while a quorum of that ledger's authorities are current ones, and report such a ledger too.
CometBFT does not repeat a refused signature, so a stalled node casts a missed vote for no block.

**The same mistake elsewhere.** `IsSuperseded` only counted the changes. A forged ledger with as many other changes passed for current, and its changes replaced
those in `current-genesis.json`. A ledger must now have the changes of the genesis file (`TestLedgerWithAnotherChangeOfTheAuthoritiesIsSuperseded`).

**Cost.** After a restore from before a change of the authorities, the first block can take 3 s longer. Authorities of the previous release do not count.

**Remaining.** A whole quorum of retired keys can supply forged blocks to a restored authority without its votes. It signs no header or ticket while that ledger lacks a
change of its genesis file, and abandons the chain once a quorum contradicts it ([N110](n110-returning-chain-stalls-the-directory.md)).

**Test.** `TestRestoredAuthorityDecidesNoBlockWithRetiredKeys` fails without the fix, in both of its cases.
