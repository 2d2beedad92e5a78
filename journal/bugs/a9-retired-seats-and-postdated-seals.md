# A9, second and third case

Leads of a model's audit.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A retired seat started again, without its log and without catch-up | Retired seats shared a list of 1,024 with the cohorts in which the peer has no seat, and requests could fill it. | They have their own list, which once full also covers every smaller ID. | `TestRetiredSeatDoesNotRestartAfterManyLaterCohorts` |
| A migration seal could hold postdated records | Sealers did not apply `MaxIssueLead` to what other members sent. | They apply it against their clock. The seal's timestamp would refuse records that a version 1 cohort saved later. | `TestSealAcceptsNoPostdatedRecord` |

Both tests fail without their fix.

**Cost.** A second stored list of up to 1,024 cohort IDs.
