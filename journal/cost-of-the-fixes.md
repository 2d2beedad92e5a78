# What the fixes cost

Each file in [bugs/](bugs) states its own cost, which comes from reading the change unless it names a run. Together they changed nothing measurable in `scenarios/regions.json`. Three runs each of f1cdbf1 and
26df730 alternated on an otherwise idle 32-core AMD EPYC virtual machine, with `cohortnet-bench run scenarios/regions.json`.

| | f1cdbf1 | 26df730 |
|---|---|---|
| Complete lookups, violations | 100%, 0 | 100%, 0 |
| p99 of all lookups, ms | 189, 189, 189 | 189, 189, 189 |
| p99 of first lookups, ms | 245, 467, 276 | 299, 287, 222 |
| CPU time per lookup, ms | 49.4, 48.5, 42.2 | 48.9, 45.4, 44.8 |
| p50 of writes, s | 2.9, 2.9, 2.8 | 3.0, 2.9, 2.9 |
| Memory of the 1,000 peers, MiB | 1,862, 1,848, 1,836 | 1,905, 1,872, 1,907 |

`scenarios/read-path.json` ran in the same way:

| | f1cdbf1 | 78afbb8 |
|---|---|---|
| Complete lookups, violations | 100%, 0 | 100%, 0 |
| p99 of lookups, ms | 173, 173, 175 | 173, 173, 175 |
| CPU time per lookup, ms | 44.0, 40.9, 44.8 | 41.5, 39.2, 46.7 |
| Memory of the 400 peers, MiB | 833, 855, 856 | 872, 874, 890 |

Writes cost more. `scenarios/no-cohort-growth.json` renews 5,120 leases of 30 s. It ran in the same way with `--set timing.duration=30s`:

| | f1cdbf1 | 8335a14 |
|---|---|---|
| Complete lookups, unsaved writes, violations | 100%, 0, 0 | 100%, 0, 0 |
| p99 of writes, s | 5.6, 5.5, 5.7 | 5.6, 5.9, 5.4 |
| CPU time of the run, s | 322, 287, 290 | 377, 341, 339 |
| Memory of the peers, MiB | 1,236, 1,241, 1,204 | 1,326, 1,316, 1,303 |

A provider now syncs its file after each renewal. On a disk that other work also used, thousands of threads of this scenario waited for those writes, and 50 to 79% of its lookups were complete.
