# Fewer, fuller and larger cohorts

## Problem

With 300,000 providers the directory needed over 100 cohorts of 160 seats. Each cohort is another chance for liars to stall a topic, so the network's risk was over six times that of its first 16.

## Long leases count half

A lease of at least 240 s is renewed at most half as often as the one that defines a unit. `BenchmarkTargetPopulation` runs the ledger with 250,000 providers on one topic and 50,000 on 200 others, through five hours of 15% hourly churn (one run each):

| Tickets | Cohorts | Shards of the large topic | Records of the fullest cohort |
|---|---|---|---|
| whole units | 103 | 256 | 3,587 |
| long leases count half | 72 | 64 | 6,306 |

| Decision | Reason |
|---|---|
| `MinLease` has one value | Members keep a ticket as a grant of 9 bytes, which batches and inventories hash. One value fits the sign bit of its expiry, so every other grant keeps its hash. |
| A slot's flag is the top bit of its unit count | A further field would change the snapshots of version 3, which older authorities must still read and agree with. |
| A slot counts half only once its last short ticket has expired | Tickets cannot be revoked. Without the wait, a key could hold a short ticket at half the price. After the upgrade, a running provider is therefore halved within 4 hours. |
| A shorter lease can be deferred | Otherwise keys fill a cohort with long tickets, and then double its load. |
| Limits per subnet count whole units | A subnet gains no tickets from the change. |

The price: a change from a long lease to one of 120 to 239 s now needs the directory, as shorter ones always did.

## The lead

The largest state doubles to 6.3 MB. Ten members with links of 10 and 50 Mbit/s and round trips of 100 ms hand it over in virtual time (one run each):

| Records of 1.5 kB | Lead | Listings fail until |
|---|---|---|
| 2,048 | 6 s | never |
| 4,096 | 6 s | 18.4 s after the header |
| 4,096 | 10 s | never |

No urgent header can start during a lead, and 10 s would halve the time between rotations in which one can. So the lead is 10 s only while some cohort has more than `cohort_capacity` whole units.
Urgent headers keep their 3 s, so relieving a cohort that is full of the largest records interrupts it for longer than before. That was not measured.

## Size

The size follows from a table, because floating-point tails can differ between the authorities' processors. The stall risk sets it, and it assumes 20.2% liars, as a sampled roster would have.

| Cohorts | 16 | 17 | 32 | 64 | 72 | 128 | 256 |
|---|---|---|---|---|---|---|---|
| Seats | 160 | 169 | 184 | 202 | 205 | 220 | 238 |

For other shares of liars the exact factor for 72 cohorts is 1.21 to 1.24 (10%, 15% and 25%), against 1.28 here, so scaling every size alike is safe. A test checks all counts for 15% and 25%.
Running cohorts grow only at their next draw, so after a sudden growth the risk is higher for up to one epoch.
