# What the fixes cost

Each file in [bugs/](bugs) states its own cost, which comes from reading the change unless it names a run. Three runs each of f1cdbf1 and 322857b alternated on an otherwise idle
32-core AMD EPYC virtual machine. `cohortnet-bench run scenarios/regions.json` had 20 cores, and takes about 8% more CPU time and 7% more memory. Latency is unchanged.

| | f1cdbf1 | 322857b |
|---|---|---|
| Complete lookups, violations | 100%, 0 | 100%, 0 |
| p99 of all lookups, ms | 189, 191, 189 | 189, 189, 189 |
| p99 of first lookups, ms | 305, 238, 284 | 281, 281, 240 |
| CPU time per lookup, ms | 42.2, 42.8, 40.4 | 45.8, 44.7, 45.8 |
| p50 of writes, s | 2.8, 3.0, 2.9 | 3.0, 2.9, 2.9 |
| Memory of the 1,000 peers, MiB | 1,846, 1,863, 1,832 | 1,969, 1,967, 1,938 |

`scenarios/read-path.json` ran at the same time on the other 12 cores:

| | f1cdbf1 | 322857b |
|---|---|---|
| Complete lookups, violations | 100%, 0 | 100%, 0 |
| p99 of lookups, ms | 182, 180, 180 | 180, 178, 182 |
| CPU time per lookup, ms | 42.7, 40.1, 39.1 | 40.4, 39.5, 39.9 |
| Memory of the 400 peers, MiB | 875, 853, 842 | 894, 918, 885 |

Writes cost more. `scenarios/no-cohort-growth.json` renews 5,120 leases of 30 s. It ran alone, also alternately, with `--set timing.duration=30s`:

| | f1cdbf1 | 38ff50f |
|---|---|---|
| Complete lookups, unsaved writes, violations | 100%, 0, 0 | 100%, 0, 0 |
| p99 of writes, s | 5.7, 5.6, 6.0 | 5.4, 6.0, 5.6 |
| CPU time of the run, s | 268, 276, 291 | 292, 296, 298 |
| Memory of the peers, MiB | 1,227, 1,196, 1,219 | 1,292, 1,323, 1,326 |

On a saturated disk, first advertisements are slower than in f1cdbf1; see [N231](bugs/n231-scenarios-starve-each-other.md).

Near the saturation of the CPU, neither build is clearly ahead. `meshwork-faults.json` was reduced to 600 peers, two cohorts of 64 and 10 lookups/s, without its faults, and pinned to two cores.
Of its lookups, 100, 38 and 0% were complete on f1cdbf1, and 100, 39 and 12% on db2fc08. On three cores all were, and on one core none. No run had a violation.

## Faults at 600 peers

3b2a610 ran all 1,410 s of that reduced `meshwork-faults.json` with its faults, on five cores of a shared machine. It had 300 reachable and 300 unreachable peers, 600 providers, a `split_threshold`
of 100, and a 500th of the lookup rates. No larger size was tried. The checker found no violation in 16,505 lookups and 6,721 receipts, and 92.5% of the lookups were complete.

| Fault | Complete during it | Recovery |
|---|---|---|
| Power loss, pause, clock step, a lost authority, lost hosts | 100% | none needed |
| One-way partition of a region | 29% | 12 s |
| A region cut off for 90 s | 8% | 13 s |
