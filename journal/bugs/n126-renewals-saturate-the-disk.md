# N126: syncs at every renewal saturated a slow disk

- **Found by:** a CI run, in which `no-cohort-growth.json` had 30% complete lookups. It was a regression of the fix for [W12](w12-backup-with-pending-write.md).
- **Cause:** each renewal replaced its topic's file, with two syncs. Renewals did not wait for that, but the seat logs on the same disk did. Each topic blocks at most one thread, and the scenario has 5,120.
- **Fix:** a plain renewal is stored once an hour and at a clean stop. [N120](n120-undated-request-is-dropped.md) orders a request after an unstored one.
- **Cost:** after a crash, the 30 days for which stored state is published end up to an hour earlier.
- **Test:** `TestRenewalsWriteNoFile` failed before the fix.

60 peers with 16 topics and 30 s leases shared one ext4 on a loop device with about 150 writes per second. One run each, on four cores of a shared machine:

| Build | Complete lookups | Device writes per second | Blocked threads |
|---|---|---|---|
| f1cdbf1 | 100% | 50 | up to 7 |
| before the fix | 32%, with other load on its cores | 130, saturated | up to 526 |
| with the fix | 100% | 50 | up to 3 |

The figures are from the measurement phase. A first advertisement or a withdrawal still takes more syncs than in f1cdbf1.
