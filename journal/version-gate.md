# Activating changed ledger rules

## Problem

Fixes to the ledger change the state that a block produces. Stored chains must still replay, and authorities upgrade one at a time.
The existing vote on `protocol_version` needed only a quorum, so a fourth, older authority would have applied other rules. The state
hash covers the batches and the headers but not the tickets, so that divergence could have gone unnoticed until a snapshot.

## Decision

Each ballot carries a vote with the action `support` and the authority's newest version. A version 2 ledger stores any short vote
and never applies an unknown action, so both releases derive the same state from it. An authority votes for a version only when all
ballots support it.

It then needs no approval once 98% of the nodes run the version. Liars can withhold that, so after 72 hours the ledger's own
threshold of three quarters applies. A version from which the operators returned is not proposed again.

| Option | Fault |
|---|---|
| A new field of the batch | batches are CBOR arrays, which the older release would fail to decode |
| An activation height in the release | every network has its own heights |
| Approval by hand only | a network keeps known faults until three operators act |
| Automatic at three quarters | a quarter of the honest hosts would lose their seats in the middle of an upgrade |

A new genesis file names its starting version. The field is not encoded while it is zero, so older files keep their network IDs.
