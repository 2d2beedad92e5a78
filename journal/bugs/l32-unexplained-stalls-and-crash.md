# Rows 32 to 34: stalls and a crash without a known cause

**Found by** an earlier audit of the journal. Each run below is a single one without a violation, on two cores of a busy machine unless stated otherwise.

| Row | Situation | Run | Verdict |
|---|---|---|---|
| 32 | `write-throughput` stopped saving | 20 seats, 1,000 providers, 20% liars, two handovers: 3,211 writes saved, none unsaved, all lookups complete. With 4,000 providers on three saturated cores, 99 were saved in 100 s | not reproducible with spare CPU time; without it, open as [B4](b4-cohort-stays-down.md) |
| 32 | 500 writes/s through a handover | not run: it needs 19 cores | open |
| 33 | An index out of range in `compare-saturation` | 200 peers, 20% liars, 120 s: no panic. Nor did one occur in over ten runs of `starvation.json`, with 32 liars | not reproducible |
| 34 | `no-cohort-growth` saved nothing | unchanged, on three of the six cores that it needs: 0% complete, 101 writes saved. With 320 records and a quarter of the capacity: all lookups complete through six headers | open as B4: a lack of CPU time suffices |
| 34 | A simulated flood of 16,000 keys flagged a seal | the same dimensions, 4 seeds of 180 s: no lookup failed | not reproducible |
| 34 | Unsaved registrations and hung processes under protocol version 1 | not run: that protocol's rounds no longer exist | not reproducible |

**Tests.** Those of B4.
