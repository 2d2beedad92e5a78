# Ledger snapshots outside Commit

## Problem

`Commit` encoded and wrote the whole ledger every 1,024 blocks, and no block was decided meanwhile. A header that is 8 s late refuses lookups.

## Options

`BenchmarkSnapshot`, 983,040 members, 214 MB, one run on a shared machine:

| Option | Pause of the consensus |
|---|---|
| encode in `Commit` | 5.7 s, plus the write |
| **copy the three large maps, and encode the copy in the background** | 0.5 s; then 6.2 s of another core |
| copy on write | none, but every change of a member would have to go through it; not built |

The copy encodes the rest of the state at once and decodes it later, so a new field needs no copying code. Blocks are pruned only once the snapshot is on disk.
While it is saved, the authority holds a second copy of its members.
