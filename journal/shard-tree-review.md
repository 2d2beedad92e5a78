# Review of the shard tree and the stall wave

The review found no way to make a seeker accept an uncommitted record, count, tag or absence, or to change a draw after its ranks had left. It found
ways to empty partial samples and to waste CPU time. Each fix has a test that failed before it.

## Findings

| Finding | Before | Fix |
|---|---|---|
| A liar offers the root cohort's last certificate without its hashes, after the members have dropped the tree. | 0 of 10 providers; version 3 returned 10 | Servers include the hashes once a certificate is 8 s old. From 10 s on, an offer without them loses against any other. |
| Replicas offered stale snapshots without hashes, so a sweep needed root members, which may have restarted. | 0 of 10; version 3 returned 10 | The same. A stall costs 8 to 16 kB more per offer at 256 shards, about as much as in version 3. |
| Only the root cohort stalls, so the shards' members drop its last version. The first five hinted replicas lie. | 0 of 10, with 19 honest replicas unasked | For a snapshot older than 20 s, a pass over eight base replicas precedes the sweep. |
| A liar delays its reply until the seeker waits for the second verified pass, and claims more replicas. That redirect cancelled the pass, which still counted. | 30 of 30 strict lookups were refused with five lying members; the first pass of three sufficed as evidence | A verified pass that has sent nothing is planned again. |
| A proof could expand subtrees without an opened leaf, and a packed one holds two branches per byte. | 786 kB took 360 ms to verify | Such a branch is invalid: 0.06 ms. Unpacking still takes about 40 ms. |
| A compressed proposal can list shard tables, in which one byte becomes an entry and a hash. | 2.6 kB allocated 77 MB, per topic | Decoding ends at the first table. |
| Downloads of shard trees, list pages and headers earned retry tokens for fetches that all failed. | 23 to 27 fetches; `TestRetriesAddLittleToOverload` allows 24, and failed 50 of 150 runs | `Policy.IsAuxiliary`: 21 in each of 100 runs |

**A wrong first fix** ignored stale offers without hashes. A search that had only those then ended as `no_snapshot` instead of `stale`, and skipped its verified passes.
Ranking them last keeps both.

## Real processes

`scenarios/partial-bias.json`: 160 peers, 20% liars with 4-minute leases and keys in one shard, and one run of each row. No run had a violation.

| Fault | Behaviors | Result |
|---|---|---|
| 30% of the peers lost | `stale_manifest`, `selective_abort`, `hide_manifest` | 23.3% attackers in all samples and in the population; partial samples had 19.3 of 20 providers |
| 45% of the root cohort lost | those, and `withhold_certificates` | Partial samples of 20 had 8.0 providers with flat manifests, 7.9 with the tree, and 8.0 after the fixes. From 60 s on, when the honest leases had ended, they had 4.0: the bound. |

So this scenario shows neither the defects nor their fixes. Its shards' cohorts probably stall too.

## Tried without result

- Every reader of a shard's `Root` or `TagRoot` either has the hashes, or treats the placeholder as a shard with records. Unreported rows decode to zero roots, and are always faults.
- The table and the tree commit to depths, counts and positions, so subsets and reordered leaves fail. Polls, bundles and offline proofs reject omitted hashes.
- Fuzzing found no panic: about 250,000 to 350,000 inputs each for tables, packed proofs, compact records and rank responses, and 23,000 for the read handlers.
- Compact records, packed weights and tag requests have several encodings. None is hashed or stored in that form.
- By reasoning only: replays cannot drain `Follower.LoadProof` through trees, unless a replica misses more than 16 manifests in 20 s. A manifest with versions that no member holds can drain it,
  as in version 3. Seekers then sweep.
- Offline proofs, downloads and sweeps keep their extra round trip.

## Open

**A hidden last manifest still empties partial samples if only the root cohort stalls.** Its liars send the hashes, so it is the best offer. No replica has loaded it, and the shards' members drop
its records after 20 s. With a fifth of the servers offering it, 30 of 30 samples were empty in virtual time, under both protocol versions. The bound holds, but liars can return only their own records.

| Option | Obstacle |
|---|---|
| Demote a snapshot whose records were unavailable | It helps only later lookups of one seeker, and a brief outage of its link would demote the honest one. |
| Among offers of nearly equal recency, prefer the version that most verified servers hold | The most promising. It needs ballots for stale versions, and the stall table must stop keeping the best offer of all searches. |
