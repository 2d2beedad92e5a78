# Memory and disk

In two one-hour runs of `soak.json` the four authorities grew from 310 to 476 MiB, and the peers by 15% after minute
15. I compared heap profiles taken every minute, in that scenario and in one with 20 s epochs and leases. They showed
nothing unbounded. Everything that grew was bounded by a size that takes hours to reach. All figures are single runs
on 6 cores of a shared machine.

## Authorities

| Change | Before | After |
|---|---|---|
| LevelDB: 256 KiB memory tables, no block cache or buffer pool | 12 MB of memory tables; live heap 23 MiB, rising by 0.3 MiB per minute | live heap 11 to 12 MiB for 30 minutes |
| Mempool cache of 512 entries instead of 10,000 | 1 MB | a twentieth by construction |
| Truncate the write-ahead log every 64 blocks | 9 MB after 8 minutes, on the way to 40 | 0.4 MB |
| Compact after each pruning | 5.8 MB of databases after 8 minutes | the whole directory has 4.6 MB after 32 minutes; not separated from the smaller memory tables |

CometBFT has no setting for its log's segment size. Renaming the log would leave its writer on the old file for up to
a second, and a power loss could then leave a hole in the middle. So `Commit` truncates it in place.

An idle authority used 18% of a core with four threads, 14% with two and 6% with one: a 100 µs ticker in CometBFT
wakes a second thread each time. Authorities now use one thread unless they are busy.

## Peers and seekers

These caches evicted only by count. They now also evict by age. I measured what each held, not each fix alone.

| Cache | Evidence |
|---|---|
| 32 pinned snapshots, each of which keeps its epoch's cohort | With 20 s epochs, the seekers' heap went from 26 to 57 MiB in three minutes. With this and the next two fixes it stays at 36 to 38 |
| 4,096 paths | 2 MB fewer in those seekers after the first expiry |
| 70 minutes of headers, also on nodes that cannot hold a seat | about 1 kB per node and epoch, from reading the code |
| 4,096 digests of verified records | 93 of the seekers' 167 MB after 18 minutes |
| Demand for 128 topics per server | 1.8 MB more per 10 minutes in 200 servers |

Wrong guess: that the peers' growth up to minute 16 is a leak. It is three epochs of descriptors and ten minutes of
tombstones. Between minutes 18 and 28 their live heap grew by 1.5%.

## The full hour

From the second ten minutes to the last, resident memory grew by 4.7% (authorities), 5.2% (peers) and 3.4% (seekers).
The live heap of authorities and peers did not grow in the last twenty. The authorities' disks still gained 0.5 MiB per
ten minutes in all. I attribute that to the ledger, which keeps departed keys and topic slots for a ticket lifetime of
four hours, but ran nothing long enough to confirm it.

## A standalone node

It had been measured with 150 records: 47 MiB. But `cohortnet version` alone takes 39 MiB, of which 34 are pages of the
executable. Package initialization, mostly for CometBFT, touches nearly all of them. In `full-seat.json`, with variants
side by side as seats of one cohort:

| Variant | Peak of a member | Peak of a coordinator |
|---|---|---|
| unchanged | 62 to 64 MiB | 68 to 88 MiB |
| unmap the executable after initialization, newly built file | 64 to 66 MiB, with denser heap sampling | (included above) |
| the same, file read from disk, 2 threads instead of 6 | 46 to 49 MiB; 14 from the pages, about 1 from the threads | 49 MiB |
| + `GOGC=50` | 42 to 44 MiB; 10% more CPU | 46 MiB |
| a later run: `GOGC=25`, relayed proposals, shared messages in the pacing queue | 35 to 43 MiB | 41 MiB |
| the same run, newly built file | 49 to 57 MiB | 55 MiB |

Unmapping frees nothing that the kernel could not have reclaimed; it makes the resident set show what the node uses.
It gains nothing while Linux caches the file in large folios, as it does after `go build`. Evicting the file from the
cache would, but a seat would then wait for the disk in its first handover, so the node does not. The real remedy is
an executable without the authority, which the command-line interface rules out.

A fixed `GOGC=25` would slow a node that answers many API requests, hence the switch by CPU use.

A first attempt ran beside two other scenarios and saturated the cores. The cohort stalled, and its coordinators reached
125 MiB and 11% of a core: 430 waiting submissions searched every certificate on each change of view, and the pacing
queue held one copy of each proposal per member (14% of all allocation). Both were changed; a stall was not measured again.

## Seekers that know only the genesis

Half of 5,000 starts per second had been refused, and the authorities were blamed. But with real authorities and 160
members, resolving one topic's cohort failed for 0% of the seekers at 500 starts/s and 43% at 1,000. Each start
received 53 kB, of which 6 came from authorities: it downloaded the descriptor from two members, whose upload budgets
allowed about 1,800 copies per second. A seeker now gets referrals first, and then the descriptor.

`BenchmarkSeekerStart` times the authorities' part alone, with the seekers on the same 6 cores. At 5,000 starts/s, 242
of 50,000 failed and p99 was 8.2 s. Leaving out the previous header once no snapshot of it is usable: none failed, 62 ms.

## Cohort count

Doubling above the capacity and halving below a quarter let the load per seat vary fourfold, and needed four epochs
for a tenfold load. The count is now proportional to the records. With 4,000 records and 16-seat cohorts,
`scaling.json` went from 1 cohort to 10 in one epoch and stayed there, without a violation. That run was short of
CPU and completed 89% of its lookups.

## Importing 30,000 records into 160-seat cohorts

`BenchmarkOperations` runs 640 seats in one process, which spends about 60 ms of CPU per record. With 2,000
submissions in flight on 3 cores it failed again. With 150 it saved 68 records per second on 4 cores and passed a
split, but at that rate the first leases end before the import does. I stopped it at 8,000.

## The leak test's noise

`TestMemoryLevelsOffWithShortLivedTopics` failed once at 862 bytes per topic, against a limit of 800. We first blamed the buffers of running calls and
took the least of 30 readings. Two of six runs on a busy machine still failed. Profiles of four batches showed no steady growth, but steps of up to 1 MB
from the peak capacity of maps and slices and from the runtime's threads. With 3,000 topics instead of 1,000 and the same limit per topic, six runs
gave −210 to 335 bytes, and a planted leak of 1,000 bytes failed. The test now takes 190 s instead of 105 s.
