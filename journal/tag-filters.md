# Selective tag filters

A seeker applied its filter to fetched records. For a tag that none of 30,000 providers had, it downloaded the
topic: 11.6 MB per lookup, which slowed every other seeker.

| Option | Finding |
|---|---|
| A counted tree of records per tag | Not built. Every renewal would update up to 17 trees. Ranks within a tag form a new random order, so a seed would select other providers than it does in a stored proof. It serves one required tag only. |
| One trie keyed by tag and position, without record hashes | Not built. Renewals are free and updates incremental, but the order still changes, and each record needs two proofs. |
| Rank bitmaps for a fixed number of tag buckets | Not built. Attackers can grind tags into a rare tag's bucket and force a download of all their records. |
| An exact trie from each tag to its ranks | Chosen. |

With rank sets the draw is the same function as before, and only skips positions. Any combination of required and
excluded tags works, a shard whose proof is unavailable is scanned, and topics without tags pay no bytes.

`TestSelectiveTagCostsNoDownload` counts the request and response frames of a first-time seeker on 30,000 providers
in 16 shards: 24.7 kB for 20 providers with a 0.1% tag, and 10.2 kB for an absent tag.

The cost is that an arrival or an expiry shifts ranks, so members rebuild the shard's index. On a heavily loaded machine,
`BenchmarkBuildTagIndex` took 1.0 ms for 2,048 records with two of 20 tags each, and 93 ms if every record has 16 tags of its own.
