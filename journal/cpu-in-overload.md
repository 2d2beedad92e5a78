# CPU time of signatures and trie walks in an overload

## Problem

The profile of [the collapse on 80 machines](where-the-time-goes-stripes.md#a-second-run) has no dominant function, but several do more work than their result needs.
**The changes below remove an estimated 4 to 5% of the peers' CPU time in that collapse, and less in health.** [The backoff of renewals](renewal-backoff.md) is separate.

## Changes, each alone

Timings are of a shared Xeon without instruction counters, old and new alternating.

| Change | Old | New | Share of that profile which it affects |
|---|---|---|---|
| A minority's keys are added, instead of subtracting all others. The two claims of a flagged certificate had needed every key, at 38 µs each. `BenchmarkFirstFlaggedCertificate`, ms | 7.5, 7.5, 7.4 | 4.1, 4.1, 4.5 | 4.3% of the peers, 9.8% of the seekers, unflagged certificates included |
| After an overload or a stall, the flag visits only expiring leases, through the trie's validity intervals. A warm state of 3,471 records of which none expires, µs per scan, one run | 184 | 0.1 | 1.2 to 1.6% of the peers, under the driver's mutex |
| Without AVX-512, R is compared with the eight encodings of small order instead of being decompressed. The accepted signatures are the same. `BenchmarkCofactorlessCheck`, µs | 48.6, 46.7, 45.5 | 45.3, 41.4, 43.4 | 5.9% of the peers |
| A difference of two tries first reads its nodes in breadth-first order. `BenchmarkColdShard/Diff`, µs | 27, 39, 17 | 10, 16, 9 | 1.2% |
| So does a whole walk. `BenchmarkColdShard/All`, µs | 477, 514, 464 | 387, 515, 329 | 2% |
| A peer searches each replica list for its slot once per added page | not timed | | 0.8% |

## Whole runs in health

`background.json` with 600 leases of 60 s, the build of 7a90d345 and that build with these changes running at the same time on the same four cores. Every lookup was complete.

| Cores of the peers | Old | New |
|---|---|---|
| `GODEBUG=cpu.avx512f=off` | 0.69, 0.72 | 0.65, 0.67 |
| With AVX-512 IFMA | 0.46, 0.52 | 0.47, 0.52 |

The unchanged scenario has fewer renewals. Run alone without AVX-512, it took 0.59 and 0.63 cores with the old build, and **0.68 and 0.65** with the new one. Runs of one build differ by over 10% on that machine, so this shows no gain and does not exclude a small loss.
Two such networks at once collapsed on four cores with both builds, in four of four runs: their backlog is of first records, which do not back off.

## On 80 machines

A later run of the same scenario (14793bd7) had these changes and many others, AVX-512 IFMA on most of the five profiled machines, and no lasting collapse. It is therefore no controlled comparison.

| CPU seconds of the peers in 220 s, on five machines | ed891adf | 14793bd7 |
|---|---|---|
| All | 1,562 | 1,448 |
| Providers' workers; of which coordinators' certificates; receipts | 117; 38; 36 | 52; under 0.2; 40 |
| Their requests for headers; submissions at members | 23; 34 | 4; 14 |
| Decompressing keys | 52 | 28 |
| Computing the flag; searching lists for a slot | 21; 12 | 0.2; 1.2 |

## What idle peers cost

The profile of ed891adf, as shares of the peers. No idle work is large, and none was changed.

| Work | Share |
|---|---|
| The socket's reader | 14%: 3.7 are handlers that run on it, 3.4 the emulator's sends, and 2.4 receive calls |
| Garbage collection, with assists and write barriers, at a live heap of 2 GB per process | 10% |
| Header polls of all peers, with their saved caches | 2.6% |
| Check-ins; conditions | 1.0%; 0.4% |

## Not built

| Option | Reason |
|---|---|
| A batch check of records without AVX-512 | The rule has no cofactor, so a batch needs a subgroup check of each key and R. By our estimate those cost what the batch saves. |
| Half-size scalars modulo 8L with an odd multiplier, which keep that rule | An estimated 20% of a check, or 1% of the peers, for more cryptography of our own. |
| Coordinates of absent signers' keys in a receipt | 1.7 ms per receipt of a new cohort, for 4 kB in each of three replies. |
| A header's digest from its predecessor's sections | At most 0.6%. |
| Huge pages for the heap, by `madvise` | `BenchmarkColdShard` was no faster in two runs. We did not confirm that the kernel supplied them. |
| A reserved stack for a provider's calls (removed again) | 0.2% in an overloaded network, where each of thousands of waiting calls then holds 16 KiB. |
