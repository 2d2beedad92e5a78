# W1: running nodes accepted a header of a superseded authority set

**Found by** a model tester. A network grew from one authority to four. The first one then signed a header alone, with a
higher generation and no replacements. Running nodes returned `complete` with 0 of 6 providers.

**Cause.** A header was verified against its own chain of replacements only, and the cache compared it with nothing.

**Fix.** The resolver caches only headers that fit one history (`Header.ConflictsWith`, `listCompatible`). A header of an
earlier set than the genesis file or the latest header shows is accepted only if a later header commits to its digest, or
if a header of the current set is already active, so that its cohorts cannot serve reads. A header of a later set displaces
the cached ones that it contradicts. Such headers do not count as lies of their sender, who can lag.

The same mistake was in three places that adopted the *longest* valid chain of replacements: check-ins, ledger offers and
the search for an authority's description. A superseded set can sign a longer chain that branches off. All three now
require a chain that extends the known one. A liar can complete a last replacement from public votes, so a peer
takes one from a check-in as final only once a header has it (a tester's lead; `TestOnlyAHeaderMakesTheLastReplacementFinal`).

**Cost.** A new peer whose genesis file already has a change is refused until the header with that change appears, about 6 s later.

**Remaining.** A peer or a new authority that has seen no evidence of the change trusts the earlier set. A superseded set can still supply a
*past* header that a peer lacks and that no cached header commits to. It cannot serve reads with it.

**Tests.** `TestPeerNeverReturnsToAnEarlierAuthoritySet`, `TestGenesisFileExcludesEarlierAuthoritySets`,
`TestLaterAuthoritiesDisplaceAForgedHeader`. The reproduction failed for the tester in 2 of 2 runs, and now misleads 0 of 6 nodes.
