# Where the time goes at the target

## Questions

No run on one machine has shown [the collapse](where-the-time-goes-stripes.md), and one machine cannot lose another's power. Each question gets the smallest cluster that answers it:

1. Do the changes to handovers, replicas and providers end the collapse? `meshwork-recovery` on 80 machines of 4 cores, as before.
2. Does one build serve `meshwork-target` on 240 machines of 8 cores, and what is the next limit? The earlier runs had half as many cores per provider.
3. Do the promises hold at the brief's full load when real machines lose power, pause, are replaced and are partitioned?
4. Does `meshwork-20k` work on 240 machines of one core?

All runs had a 1,500-byte MTU, and tunnels that take part of the machines' cores. Some machines had no AVX-512, and their speed differs by up to a factor of two. Each ran once, so none of the comparisons is controlled.

## The target

`meshwork-target`, unchanged, with 4ef0c6e0. **It serves 25,000 lookups/s, misses the latency, and fails in the burst.**

The checker had the writes of all 240 machines, but the lookups of only seven: 266,748 of about 9 million. Our script waited for two slow machines before it collected the tallies, and the machine time ended meanwhile.
Four of the seven also ran an authority, so they are slower than the rest. Their steal time was 3% in the median, and 28% on one. Rates are scaled to all machines.

| Seconds | Lookups/s | Complete, %: hot; small; first-time | p50, ms | p99, ms | p99 on the three machines without an authority | Idle share of the median machine |
|---|---|---|---|---|---|---|
| Limit | | | 91; 88; 186 | 132; 126; 243 | | |
| Target from 90 s | | 99.9 | | 264; 252; 486 | | |
| 0-60 | 9,000 to 23,000 | 99.97; 99.80; 100 | 337; 129; 333 | 1,453; 2,163; 1,424 | 1,252; 1,809; 966 | 53% |
| 60-90 | 25,000 | 99.99; 99.89; 100 | 262; 132; 347 | 1,704; 1,512; 2,462 | 875; 1,167; 892 | 33% |
| **90-210** | 25,000 | **99.99; 99.98; 99.91** | 187; 117; 302 | **1,468; 816; 1,958** | 832; 284; 808 | 43% |
| of which 150-210 | 25,000 | 100; 99.96; 100 | 166; 115; 293 | 824; 454; 1,383 | 570; 240; 875 | 47% |
| 210-240 | up to 40,000 | 86.5; 99.9; 65.4 | 593; 146; 1,738 | | | 25% |
| **240-280** | 40,000 | **9.6; 92.6; 0.6** | | | | 14% |
| 285-330 | 25,000 | **11.2; 98.9; 1.7** | | | | 20% |

Attackers had 20.01% of the samples and 20.00% of the providers. The busiest honest peer of those machines sent 4.5 Mbit/s. All peers had joined after 304 s, and saves had a p99 of 8.4 s.
**The checker reported 15,573 violations** of `excluded_provider`, from second 299 on; [their diagnosis](target-exclusion.md) has its own entry, as has [the burst](target-burst.md).

| Mean ms of a typical lookup / of the slowest 1%, from 90 to 210 s | Hot | Small topics | First-time |
|---|---|---|---|
| Late start | 1 / 16 | 1 / 27 | 1 / 64 |
| Header and clock | 0 / 94 | 0 / 122 | 117 / 613 |
| Waiting for a pin that a server answers | 5 / 109 | 1 / 186 | 9 / 83 |
| The pin's round trip and transfer | 51 / 192 | 56 / 294 | 68 / 437 |
| Probes | 12 / 54 | 1 / 41 | 9 / 166 |
| Waiting for a fetch that a server answers | 4 / 469 | 1 / 124 | 4 / 159 |
| The fetch's round trip and transfer | 110 / 900 | 54 / 298 | 92 / 757 |
| Verification | 4 / 55 | 3 / 70 | 4 / 81 |
| Total | 187 / 1,892 | 117 / 1,163 | 303 / 2,360 |
| Had a fetch whose reply took over 95 ms | 19 / 99% | 9 / 92% | 20 / 100% |
| Hedged or repeated the fetch | 35 / 92% | 7 / 40% | 41 / 70% |
| kB per lookup | 50 | 27 | 84 |

The median machine spent 30% in user space and 19% in the kernel, and sent 77 Mbit/s. Some task waited for a CPU 29% of the time, and for the disk 3%.
The hot topic's p99 per machine was 841 ms in the median, and 2,207 on the last one.

We infer that the slowest hot lookups waited for one of their stripes: a lookup needs a reply from each, and nearly all of them had one that took over 95 ms.
Their p99 was still falling when the burst began, 150 s after the load had stopped rising. Replicas grew from 3,500 to about 14,000, a tenth of which were stale.

## The collapse at a third of the size

`meshwork-recovery` on 80 machines of 4 cores, with all machines' lookups checked and no violation. Steal time was 4 to 5% on the median machine, and over 40% on the worst. The load peaks from 60 to 140 s, and then halves.

| Hot topic: complete, %; p99, ms | [ed891adf](where-the-time-goes-stripes.md#a-second-run) | 14793bd7 | ea74c67f |
|---|---|---|---|
| 0-10 s | 100; 369 | 100; 458 | 100; 454 |
| 10-20 s | 99.3; 2,773 | 100; 1,111 | 99.3; 4,341 |
| 30-40 s, 3,500 hot lookups/s | 8.4 | 100; 1,179 | 96.7 |
| 50-60 s | 0 | 98.8 | 50.8 |
| Worst 10 s | 0 | 22.7, at 80 s | 6.2, at 60 s |
| 110-140 s, 5,000 hot lookups/s | 0 | 99.0 to 99.1 | 96.8 to 99.2 |
| 165-220 s, at half the load | 0 | 100; 299 | 100; 347 |
| The same, p99 of small topics and first-time seekers | | 257; 436 | 317; 570 |
| Replicas that were starting at 0 and 50 s | 27; | 25; 173 | 132; 274 |
| Peers' cores from 10 to 20 s | 131 | 105 | 115 |

**14793bd7 recovers at full load.** It has [cheap refusals and paced replicas](read-path-overload.md), [the renewals' backoff](renewal-backoff.md) and [faster handovers](large-handovers.md), whose gains this run cannot separate.
Cohorts were still late for about 40 s, with bare quorums on busy machines.

**A wrong guess:** ea74c67f also moved seekers to new replicas, started a larger reserve, and deferred hedges after a late timer. The first two had halved the p99 of a rise in virtual time.
On machines, the earlier starts coincided with stale replicas and an earlier overload, so we reverted all three. The evidence is one run, in which one machine also crashed at 70 s, and whose last 30 s had the lower p99: 242 to 255 against 284 to 314 ms.
At the target, where CPU time was not short, the move might have helped. Commits 3cba9462 and f036598b have the code.

## Real faults

`meshwork-machine-faults` with 563bb391 on 80 machines of 4 cores: 40,000 peers and 5,000 lookups/s in three regions, at 7% steal time. The checker knew each fault, and found **no violation** in 1,980,557 lookups and 159,238 receipts.

| Fault | Seconds | Complete, % | p99, ms |
|---|---|---|---|
| Four machines lose power and their unsynced writes, and restart | 14-29 | 99.998 | 516 |
| Four are paused, with their seekers | 61-77 | 99.79 | 12,971 |
| All lose 3% of their packets | 103-124 | 100 | 287 |
| An authority's machine loses power | 146-168 | 100 | 245 |
| One machine is destroyed, and another replaced by an empty one | 186-235 | 100 | 231 |
| A third of the machines are cut off, with one authority | 325-352 | 17.9 | |

The partition began 55 s late, so the run ended 8 s after the heal, **before lookups had recovered**. In the first 10 s, before any fault, 0.6% were refused; we did not find out why.
The destroyed machines were paused first, so that their histories could be copied.

## Machines of one core

`meshwork-20k` with ee87bbc2 on 236 machines of one core and four larger ones, at 1% steal time: all 94,895 lookups were complete, with no violation. The p99 was 130 ms for the hot topic, 128 for small topics and 250 for first-time seekers.

## One quiet machine

`cohortnet-bench run scenarios/five-regions.json --peer-processes 8` on 32 cores without AVX-512, the builds alternating. Every lookup was complete, every write was saved, and there was no violation.

| Three runs | cdaa3aa | 1c376216 |
|---|---|---|
| Steal time, % | 2.3, 12.0, 0.3 | 0.1, 0.7, 1.7 |
| p99 of the hot topic, ms | 207, 284, 199 | 166, 180, 201 |
| p99 of small topics | 376, 427, 376 | 142, 137, 149 |
| p99 of first-time seekers | 636, 717, 643 | 350, 364, 357 |
| p50 of the hot topic | 102, 113, 101 | **105, 105, 105** |
| CPU ms per lookup | 21.1, 24.1, 19.3 | 18.9, 19.1, 19.5 |
| Memory of all peers, MiB | 6,643, 5,497, 5,458 | 6,101, 6,189, 6,834 |
| Memory of all seekers, MiB | 1,868 to 1,908 | **2,065 to 2,089** |

CPU time follows the steal time, and shows no gain in the quiet runs. The hot topic's ranges overlap.
