# The shard tree and packed responses

## Problem

A returning seeker's sample of 50 took 56 kB at 250,000 providers and 91 kB at 500,000, against targets of 55 and 65 kB. Three servers each sent the whole manifest,
and every rank request repeated the root of each drawn shard. [version-4-formats.md](version-4-formats.md) chose the formats; this page has what building them showed.

## Each step's gain

Bytes and datagrams are the seeker's, in both directions, with parity, probes and hedges: `go test -tags long -run SampleOfLargeTopic -v ./internal/node/read/server`.
That is real code in virtual time, with 160 seats, four replicas, 80 ms round trips, 0.2% loss, no liars, and `r1` records without tags. Each figure is the mean of 40 samples.
The earlier steps are the same build with the later ones switched off. At this distance a seeker fetches an unsplit topic from two servers at once.

| Providers (shards) | Before: kB, datagrams | Packed records and proofs | And the shard tree |
|---|---|---|---|
| 2,000 (1) | 43.1, 43 | 37.8, 40 | 36.8, 38 (no change but noise) |
| 30,000 (16) | 38.7, 44 | 35.1, 41 | 30.9, 37 |
| 250,000 (64) | 56.0, 57 | 51.1, 53 | 39.0, 44 |
| 500,000 (256) | 91.3, 85 | 86.6, 81 | 45.2, 49 |

CPU time is that of seeker, servers and link emulator together, on one core, at 20 ms. It is the least and the median of 15 batches of 200 samples, in ms. The three builds ran side by side on a
busy machine, with under 0.1% steal time. In the two largest rows, the load probably started further replicas, whose downloads raise the medians.

| Providers | Before | Packed | And the shard tree |
|---|---|---|---|
| 2,000 | 1.06, 1.34 | 1.16, 1.36 | 1.09, 1.32 |
| 30,000 | 1.56, 1.80 | 1.60, 1.87 | 1.56, 1.78 |
| 250,000 | 2.15, 2.52 | 2.08, 2.31 | 1.97, 2.19 |
| 500,000 | 2.48, 2.95 | 2.65, 2.99 | 2.25, 2.97 |

Differences under 10% are noise here. Alone, packing and unpacking 52 records with their paths takes 61 to 81 µs where the plain encoding takes 60 to 63, with 6 allocations instead of 64
(`BenchmarkRanksResponse`). A fast path for one-byte weights gained nothing.

What remains is mostly hashes: a response of 26 kB has 6 kB of records. A sample of k from n needs about k × log2(n/k) siblings, which is 22 kB at 500,000, however the topic is divided.

## Decisions

| Question | Options | Choice |
|---|---|---|
| New RPC kinds, or second encodings | Dozens of tests and all lying servers match `fetch-ranks` by its kind. With a new kind they would have passed without lying. | The kinds stay, and the length of the CBOR array selects the encoding. |
| The root of an omitted hash | Zero means an empty shard, so one forgotten check would report a provider as absent. | A constant without a preimage. Two tests that sent it to servers failed, as they should. |
| The table's base time | Offsets from the checkpoint make the summary's digest depend on it, and a member builds the index first. | The first reported row's, for 8 bytes. |
| The tree in memory | `merkle.Tree` takes about 250 bytes per shard, and a root member keeps a tree per signed proposal. | An array of 64 bytes per shard. A test compares the two roots. |
| Network and topic in a response | Omitting them saves 64 bytes, but the decoder would need the request. | Once per response. |
| Offline proofs | Leaves per opening would be smaller at 256 shards, but need a second verifier. | They hold all hashes, as before, which costs one more round trip. |
| Sweeps | A shard's members know no tree. Naming a version by its timestamp would let a liar choose among equal ones. | One call to the root cohort, beside the call for referrals. |

**A wrong first version** kept downloaded hashes with each pin. Every download is a success, and successes refill the retry budget: with all fetches failing,
200 lookups sent 644 requests instead of 444. A client now keeps the hashes of its last four trees.

## A replica's memory

A follower of 80,000 records holds 61.0 MB, or 762 bytes per record, with the versions of 20 s in which 13% renew (`TestReplicaOfOneStripeFitsItsMemoryBudget`). That meets the target of 64 MB without a
change, but only for records of about 230 bytes. By the types' sizes, a leaf takes 240 bytes, its record 240, and its 1.44 branches 115; old versions take the rest.

Pointer-free storage is not built. Both designs lose on paper, because every record is renewed within 150 s and old versions stay readable:

| Design | Estimate |
|---|---|
| Buckets of 16 records in one byte slice, copied on write | 15% of the buckets change per slot, so 14 versions triple the 200 bytes per record |
| An append-only arena per shard, compacted at 50% garbage | 400 bytes per live record, but 780 with the garbage and the old arenas |

An arena with reference counts would reach about 500 bytes. It needs an owner for each version, and today `snapshot.Shard` values are shared freely.

## Open

- [shard-tree-review.md](shard-tree-review.md) has what a hidden certificate can do during a stall.
- A bundle has all hashes, 8 to 16 kB at 256 shards, and its request 8 kB of base roots. A replica of one stripe needs only its own, and the siblings above them.
- One tag's proofs still grow with the shard count.
