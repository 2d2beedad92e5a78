# Choosing the formats of protocol version 4

## Problem

Growth to 250,000 providers on one topic needs changes to the record, the manifest, the header, the replica pools and the roster. Each is signed or hashed, and several
constrain each other: stripes need a manifest that can be read in parts, and the content version, the `reachable` flag and the compact encoding all change the record.
Deciding them one at a time would have cost several versions, each with a migration. [spec/version-4.md](../spec/version-4.md) has the result.
All sizes here are calculated, except those of version 3.

## Manifest

A version 3 pin holds the whole manifest: 1.7 kB at 16 shards, 5.9 kB at 64 and 23 kB at 256. Two thirds of each entry are hashes that a sample needs only for its drawn shards.

| Option | Pin at 64; 256 shards | Cost |
|---|---|---|
| Flat, as in version 3 | 5.9; 23 kB | three certificate senders triple it |
| A tree whose nodes hold the count, the oldest and newest timestamp, and flags | 0.5; 0.5 kB | The seeker lacks the counts, so it sends a derived seed, the server allocates, and the seeker replays that. That is a second allocation algorithm, beside the one that stored proofs need. A result's `shards` and a partial sample's rating need further downloads |
| **A table of counts, ages and states in the pin, and the hashes in a tree** | 0.8; 1.8 kB | 5 bytes per shard, bounded by the depth limit of 256 shards |

The table keeps the sampling code, its proofs and the `shards` of a result as they are, and no seed leaves the seeker. Beyond about 1,000 shards the second option would win.

## Weights

A sum of capped capacities in every trie node allows exact weighted ranks, but only for one cap that all seekers share, whereas `weight_cap` is the caller's. It would also change every hash, so that
all replicas start again at the activation. Capacity classes in the tag index serve any cap: within a class of one bit length, a rejection step accepts at least half of the draws. The same keys
serve a rare minimum capacity. Derived topics remain the alternative for rare conditions at 256 shards, where one tag's proofs take 65 kB; they need no format.

## Record

The new fields follow the fixed part, so the offsets of key, times and capacity stay valid for programs that read `signed_bytes`. Length limits and units ignore them: otherwise a
record of 395 bytes would need a second unit after the upgrade, and one of 1,530 bytes could no longer be renewed.

A new default address keeps the content version, because the version orders the user's requests, and a restored backup must not beat a later request only by having moved.

## Fuller cohorts

Doubling `cohort_capacity` and the units of short leases would change the meaning of a parameter that is part of each network's ID, and of every stored ticket. Counting long leases half is the same
arithmetic, and changes neither.

## Header

An older program cannot verify the new digest, and would report a missing header instead of its own age. Signing every header twice costs three more signatures in each proof, for good. One last header with the old digest costs nothing afterwards.
