# N231: CI's three scenarios starved each other

- **Found by:** a CI run, in which `no-cohort-growth.json` had no complete lookup, and no violation.
- **Cause:** the scenario needs up to six cores, and ran beside two others on a virtual machine with much steal time. A cohort without enough CPU time stays down ([B4](b4-cohort-stays-down.md), open).
- **Change:** the scenario has a stage of its own. Its workload and limits are the same, and CI takes three minutes longer. This does not fix B4.

Complete lookups with `--set timing.duration=70s`, in three alternating runs on a 32-core AMD EPYC virtual machine. Six networks ran at once on their own cores, and shared one disk.

| Cores | f1cdbf1 | 22ae29b |
|---|---|---|
| 2 | 0, 0, 0% | 0, 0, 0% |
| 3 | 0, 7, 1% | 0, 0, 12% |
| 4 | 0, 100, 4% | 28, 69, 35% |
| 5 | 27, 100, 100% | 37, 61, 31% |
| 8, with 16 busy loops for 70 s | 54, 100, 99% | 60, 85, 53% |
| 8, with 40 | 58, 57, 64% | 84, 10, 7% |

Unchanged, on 16 cores each of the machine that had failed, both builds completed all lookups, with 5.5 and 5.7 cores.

**A saturated disk costs more than it did.** Six of the 18 runs of 22ae29b had violations, and none of f1cdbf1. A later run showed their kind: with up to 11,000 threads waiting for
the disk, some providers signed their first record over 60 s after the request. The checker counts that wait as trying, so it reported `excluded_provider`. No such call had succeeded, as in [A6](l11-provider-without-a-ticket.md).
A first advertisement writes four files instead of three, and one more whenever its unsaved record is signed again. The six networks had 30,720 advertisements, and a node has at most 64 by default.
The extra write was kept at first, because the stored issue time [orders a restored request](w12-backup-with-pending-write.md). [It has since been removed](../congestion.md#first-advertisements-on-a-saturated-disk) for first advertisements.
