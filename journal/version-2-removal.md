# Version 2 runs only between a restart and the next activation

## Problem

The third release could share a network with programs of the second, and return to their protocol version. Each later change had to consider three kinds of peers, and a version that can fall.
But chains, data directories and genesis files of versions 1 and 2 are stored data, and must still open.

## Decision

A rolling upgrade needs an active version 3. A network of version 1 or 2 upgrades while it is stopped, so **no program of the second release is ever a peer**. Its ledger resumes under version 2, and activates version 4 like any other.
No authority votes for a lower version, and `authority set` refuses one.

| Option | Result |
|---|---|
| Raise the stored policy to version 3 when the chain opens | Rejected on paper. Authorities stop at different heights, and one that catches up would apply the others' blocks under other rules. |
| Make the refusal of a return a rule of the ledger | Rejected on paper. A chain of the third release can hold a return, and three of its authorities can still vote for one during an upgrade. |
| Refuse every other vote until version 3 | Rejected on paper. The activation needs all authorities, so a network that has lost one must first replace it. |
| **Delete what addresses the old programs, and keep what the ledger's version decides** | Below. |

## Deleted

| Branch | Why it existed |
|---|---|
| The clock took unbounded timestamps from members, and let any majority correct a new node. | The second release lacks the method. Every member now signs an error bound, whatever the header says. |
| A missing `FindWithdrawal` method counted as "no withdrawal". | the same |
| An authority was probed with another method. | the same |
| The current genesis file omitted its retirements, and lost them again after a return. | The second release rejects the field. |

## Kept

| Code | Needed by |
|---|---|
| Each `Policy.HasVersion3` in the ledger, the batch formats, and the consensus parameters | Replay: a stored block must give its stored state hash. |
| Applying a return, `RevertedVersion`, `ReactivatedAt` and the monotonic expiry after one | Replay of a chain of the third release. The date also keeps an older copy of a provider's files from undoing a write. |
| The refusals of a lower `header_lifetime_ms` and of a ban that includes 0.0.0.0, and the resolver's walk over several announced headers | The resumed ledger. It keeps the rules of version 2 for up to three days, or until a lost authority is replaced. |
| A restart without a barrier, while an authority's last ballot lacks version 3 | Replay, and a resumed ledger whose authority has not returned. |
| The provider's checks for version 3 | The same period: that ledger records no withdrawal, so a copy must wait, and the withdrawals are stated again after the activation. |
| ZIP-215 signatures in cohorts of version 2, and the proof rules of versions 1 and 2 | Stored logs and proofs. |
| `authority/legacy`, `cohort/migration` and the version 1 formats | The migration, whose first header has version 2. |

## Check

`go test -tags acceptance ./test/upgrade -run TestRestartedNetwork -activate` runs each release, stops it, restarts it with this program, activates version 4, and compares the listings after the handover.

## The provider did not shrink

The aim was fewer lines in `provider` and `registration` than in the third release. The checks for version 2 are all needed, a search for repeated lines found only imports, and the 5% of statements that the tests miss are error paths and races.

| Lines | Third release | Now |
|---|---|---|
| The restart rules | 749 | 761 |
| The rest of `provider` | 2,379 | 2,410 |
| The rest of `registration` | 1,369 | 1,565 |

The last row grew by the handling of replaced cohorts, provisional receipts and late renewals. The first can shrink only without version 3, whose records have no content version: `version1.go`, the state *ambiguous* and the guess of a default address go with it.
Merging files would save only their import lists, and was not done.
