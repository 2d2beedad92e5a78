# Rare matches: certified indexes or derived topics

## Problem

The aim is 20 providers with a 1% or a 0.1% condition among 250,000, in three round trips and 100 kB. Tags have a [certified index](tag-filters.md). A minimum capacity,
an issuer and reachability have none, so the seeker reads records until enough match.

## Measurements

A returning seeker in virtual time, with three replicas and 80 ms per round trip. Bytes are those of the lookup's trace. Each provider has one of eight common tags. Ranges cover one or two runs.
The default threshold gives 256 shards.

| Method | 64 shards | 256 shards |
|---|---|---|
| No condition | 160 ms, 29 kB | 160 ms, 20 kB |
| Reading records, 1% | 595 ms, 1.1 MB | 605 to 698 ms, 1.0 to 1.7 MB |
| Reading records, 0.1% | 1.2 s, 5.4 MB | 1.5 to 1.9 s, 6.8 to 8.4 MB |
| Index with bitmaps, 1% | 240 ms, 60 to 73 kB | 258 ms, 104 to 117 kB |
| Index with bitmaps, 0.1% | 240 ms, 52 kB | 244 ms, 81 kB |
| **Index with rank lists**, 1% | | 243 ms, 90 kB |
| **Index with rank lists**, 0.1% | | 240 ms, 82 kB |
| A derived topic of 2,500 or 250 providers, in one shard | 160 ms, 6 to 8 kB | the same |

Rank lists are built: a version 4 response sends a sparse bitmap as its gaps. Tags thereby meet the aim. The remaining 60 kB are the paths in 256 tag tries and the shards' hashes.

## Comparison

| | Derived keys in the tag index | A derived topic per class |
|---|---|---|
| Lookup | three round trips; grows with the shards, and with each alternative | two round trips; a tenth of the bytes, whatever the parent's size |
| Completeness | members compute it from the records, so no provider can be missing | a provider is missing unless it also registered there, and the two snapshots differ |
| Combination | with any filter, and in the same order as a scan, so a withheld proof changes nothing | other conditions are filters within it; a union of classes is not one uniform draw |
| Precision | a capacity's bit length: a threshold inside a crowded class gains nothing | any class that the providers agree on |
| Writes | none | one more of a key's 64 topic slots, and one more quorum write per renewal, for each class |
| Members | a rebuild at each arrival or expiry: 0.6 ms for 2,048 records | the further records: 1% more for a 1% class, twice as many if everyone has a class |
| Other lookups | every shard has a tag root: 32 bytes per drawn shard, about 1.4 kB per sample of 50, and 32 per shard in each report | nothing |
| Protocol | a version in the state's summaries, because members, importers and replicas must compute one root across the activation | nothing |

## Decision

Derived keys are **not built**. They would charge every lookup and every cohort for a rare query, and at 256 shards they would only just meet the aim. For a known rare class, providers advertise a tag, or
a topic of its own if it is queried often. For arbitrary thresholds and issuers, a local replica answers from memory.

If they are built, indexing the ranks that *fail* a condition, and only for `r2` records, would need neither the table's bit nor a version in the state: an absent key would then exclude nobody.
That works for reachability and capacity, but not for issuers. It is untested.
