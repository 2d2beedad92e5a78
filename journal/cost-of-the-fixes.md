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

| | f1cdbf1 | 38ff50f |
|---|---|---|
| Complete lookups, unsaved writes, violations | 100%, 0, 0 | 100%, 0, 0 |
| p99 of writes, s | 5.7, 5.6, 6.0 | 5.4, 6.0, 5.6 |
| CPU time of the run, s | 268, 276, 291 | 292, 296, 298 |
| Memory of the peers, MiB | 1,227, 1,196, 1,219 | 1,292, 1,323, 1,326 |

Near saturation neither build is clearly ahead. `meshwork-faults.json` was reduced to 600 peers, two cohorts of 64 and 10 lookups/s, without its faults, and pinned to two cores.
Of its lookups, 100, 38 and 0% were complete on f1cdbf1, and 100, 39 and 12% on db2fc08. On three cores all were, and on one core none. No run had a violation.
