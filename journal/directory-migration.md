# Migrating the authorities' ledger

## Problem

Version 2 changed the ledger's rules, its batches and the source of block time, so CometBFT cannot replay
the old blocks. The new network needs the last old headers and descriptors, or no cohort could verify its
predecessor's seal. Those exist only in the ledger's memory: a snapshot is up to 1,024 blocks old, and
blocks hold a header's signatures but not the header.

## Options

All but the last were rejected by reasoning.

| option | fault |
|---|---|
| switch the rules at a height of the old chain | its block times bind the new chain, and both rule sets stay in the running ledger |
| convert the latest snapshot | signs generations again that were already published |
| replay, and make the result the new genesis | authorities stop at different heights and would start different chains |
| replay up to the latest draft only | the authority that stopped first still differs, and a 2:2 split halts the directory |
| replay, start an empty chain, and submit the headers to it (chosen) | needs a frozen copy of the old rules |

Signed headers prove themselves, so stale, empty and lying authorities need no special handling. An
authority acknowledges no seed key until its own headers are in the ledger, which makes the key
generation a barrier for a quorum. A draft that f+1 authorities submit is signed again, because an
authority one block ahead may have published it.

Members and tickets are not carried over. Peers check in again, and providers replace their old tickets.
Until the old headers leave the ledger, no shard merges.

## Checks

The replay compares its hash with that of every stored block. Four directories written by the released
code, with a split, a replaced authority and one that stopped early, published their first version 2
header 2.6 s after the start (one run, busy machine).

The first version decoded a pending shuffle with the new layout encoding. Only a snapshot that happened
to be taken during a shuffle showed it; that snapshot is the test's fixture.

## Limits

A quorum must have seen the same replacements, which fix the new validators. The new decoder is stricter
than the old one, so a non-canonical batch of a lying authority since the last snapshot could make the
replay stop with an error. The old chain then stays untouched.
