# Shuffle seed

## Problem

Whoever can predict the seed before the roster is fixed can grind keys into one cohort. Whoever can
choose between two seeds doubles the chance of a captured cohort. One of four authorities may try both.

## Options

Only the last was built. The others were rejected on paper.

| option | why not |
|---|---|
| block hash | the proposer grinds it |
| commit and reveal | the last revealer chooses between two outcomes by withholding |
| one threshold key from a dealer | the dealer knows every seed |
| kyber's `share/dkg` | its phases end by timeout and its polynomial exists only in memory, so a restart during key generation needs another protocol |
| the sum of deals that 2f+1 acknowledged | with f = 2, two lying dealers can each give two different honest authorities bad shares, leaving one honest holder of the sum |
| f+1 separate threshold keys | chosen |

## Decision

Every authority deals its own key on the chain, with kyber's secret sharing and threshold BLS. The
first f+1 deals that 2f+1 authorities acknowledge qualify, and the seed is the hash of all f+1
recovered signatures. One of the dealers is honest, so the seed stays unknown until an honest
authority releases a share, which it does only after the roster is committed. Each key has f+1 honest
holders and BLS signatures are unique, so withholding neither stops nor changes the seed.

This needs no complaints, timeouts or stored shares: an authority with an empty disk decrypts its
shares from the ledger. It costs f+1 times the pairings of a single key, once per epoch.

The tests compare the header under a liar that is silent, deals bad shares or sends bad signatures
with the header from the same state when it behaves. The two are equal.

Peers do not verify the seed. They rely on the header's 2f+1 signatures, since checking the shuffle
would need the whole roster.
