# Row 9: an overload of the CPU sustains itself

**Found by** an earlier audit. Escalations and late rounds kept lookups failing after the load had ended. These are single runs on a busy machine.

| Situation | Run | Verdict |
|---|---|---|
| `overload-cpu` at 0.4 cores | not run: the peers now used 0.55 cores on average. At 0.7, lookups were complete 5 s after the overload, and all writes were saved | open, as [B4](b4-cohort-stays-down.md) |
| `goodput-cpu` | not run | open, as B4 |
| `meshwork-20k` with 16 cohorts | not run; it needs more cores than it had | open, as B4 |
| Stale lookups in `goodput-links` | a member that misses a batch could not catch up: [N50](n50-member-never-catches-up.md). That this caused them is not shown. With that fix, 914 lookups were stale on two saturated cores | open |

**Tests.** Those of B4 and N50.
