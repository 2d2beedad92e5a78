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
| **A table of counts, ages and states in the pin, and the hashes in a tree** | 0.9; 2.3 kB | 7 bytes per shard, bounded by the depth limit of 256 shards |

The table keeps the sampling code, its proofs and the `shards` of a result as they are, and no seed leaves the seeker. Beyond about 700 shards the second option would win.

## Weights

A sum of capped capacities in every trie node allows exact weighted ranks, but only for one cap that all seekers share, whereas `weight_cap` is the caller's. It would also change every hash, so that
all replicas start again at the activation. Capacity classes in the tag index serve any cap: within a class of one bit length, a rejection step accepts at least half of the draws. The same keys
narrow a minimum capacity, but only to the power of two below it. Derived topics remain the alternative for rare conditions at 256 shards, where one tag's proofs take 65 kB; they need no format.

## Record

The new fields follow the fixed part, so the offsets of key, times and capacity stay valid for programs that read `signed_bytes`. Length limits and units ignore them: otherwise a
record of 395 bytes would need a second unit after the upgrade, and one of 1,530 bytes could no longer be renewed.

A new default address keeps the content version, because the version orders the user's requests, and a restored backup must not beat a later request only by having moved.

## Fuller cohorts

Doubling `cohort_capacity` and the units of short leases would change the meaning of a parameter that is part of each network's ID, and of every stored ticket. Counting long leases half is the same
arithmetic, and changes neither.

## Header

An older program cannot verify the new digest, and would report a missing header instead of its own age. Signing every header twice costs three more signatures in each proof, for good. One last header with the old digest costs nothing afterwards.

## Review on paper

A model that had not written the first draft checked it against the invariants and the version 3 code. Nothing here was run.

| First draft | Fault | Now |
|---|---|---|
| Host tokens had no rule for their age. | An attacker could read the seed, and then obtain the selected addresses. An epoch number is too coarse, and a lagging authority would backdate it. | The time of first sight must precede the freeze. |
| The largest threshold meant no tokens. | At the first lower threshold, no host had one. | Tokens are issued six epochs ahead. |
| Every tag index had the derived keys. | A manifest can keep a version 3 report. Its absence proof would have shown "no match" in a complete result. | One bit in the table. |
| A section's key was a kind byte and the topic. | That is 33 bytes. Truncated, it collides with a topic ID that an attacker chooses. | The key is a hash. |
| A header proof had "the sections for one topic". | An omitted section could pass for an empty one. The seeker also lacked a cohort's version, and the oldest term that `IsIndependentOf` reads. | The minimum is listed, and both are signed. |
| The digest of the authority changes was unspecified. | Equal chains can have different signatures, so a receiver could not rebuild it from its own prefix. | It omits them. |
| A shard's cohort was only in the shard tree. | A result lists every shard's cohort, and the seeker needs it to ask members before it has a leaf. Each handover also changed the root. | It is in the table, for 2 bytes. |
| Wire times were offsets from the shard's timestamp. | A request names only the tree's root, which manifests with different timestamps share. | The response carries its base. |
| A proposal had one checkpoint per cohort. | Kept reports give a cohort several. Flagged signers sign another message, and an aggregate cannot be split for a later proposal. | Per checkpoint and flag; reports keep their signatures. |
| A settled gap had no stated meaning. | A predecessor can still save records, so it must not be complete. | It is only bounded. |
| `MinLease` admitted no shorter lease. | A withdrawal has a lease of 0. | Withdrawals are exempt. |
| A withdrawal's `ChangedAt` equalled its issue time. | Signed again from a backup, it would outrank a later request. | It is copied. |
| Stripes were no finer than the shards. | Around a split, a manifest holds coarser shards of the former layout. | Every overlapping stripe holds them. |
| Unnamed endorsements had no operator. | They would have escaped `max_per_operator`. | They count as one. |

**Open.**

- Rare conditions at 256 shards. One key's proofs take 65 kB, every tag root needs the whole shard tree, and a minimum capacity or a weighted sample needs several keys. That can exceed 100 kB.
- The format of proofs and of a draw's commitment, which must bind reserves, `any_tag`, `reachable`, `weight_cap` and `max_per_operator` under new domains.
- A return to version 3 gives seats to older programs, which can import neither a `checkpoint/3` seal nor an `r2` record.
- Six stripes in five regions have up to 61,440 list slots, and a sampled roster has about 32,768 hosts. Either lists are shorter, or hosts serve several.
