# W2: a restored first authority started a second chain

**Found by** a model tester. The only authority of the first genesis file was restored from its key after three others had
been added. It decided blocks alone and looked healthy, and lookups were complete and empty.

**Cause.** An empty ledger starts with the first authorities, and CometBFT lets a sole validator decide at once. Nothing
compared the ledger with the replacements that the genesis file proves.

**Fix.** While the engine knows of a replacement in force that its ledger lacks, the validator signs no vote or proposal,
and the authority submits no batch, grants no ticket and publishes no header. It passes the later chain on to peers, and
`status` names the reason. The evidence is the genesis file, the directory's own `current-genesis.json`, which outlasts a
removal of `chain/`, or another authority's chain.

The last replacement of a chain that another authority reports is no evidence. A liar can complete it from public votes
before any ledger applies it, and would then halt the directory for good.

**Cost.** If no authority retains a ledger with the change, the directory stays halted instead of starting again at generation 1.

**Test.** `TestRestoredFirstAuthorityStartsNoSecondChain`. The reproduction failed for the tester in 3 of 3 runs, and now passes.
