# H14: a late header evicted the descriptors in use

**Found by** a model tester. After an outage of the authorities for more than an epoch, the next header made 3 or 4 of 8
healthy cohorts refuse lookups for up to 13 s.

**Cause.** The age of a descriptor's last use was measured in activation times of headers, which jump after an outage.

**Fix.** The age comes from the clock, and a descriptor stays at least until its cohorts have ended.

**Test.** `TestLateHeaderEvictsNoDescriptorInUse`. The reproduction now has no refusal.

**Cost.** Descriptors stay in memory longer.
