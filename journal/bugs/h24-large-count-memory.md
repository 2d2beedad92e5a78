# H24: a sample allocated for its count instead of the population

**Found by** a model tester: 300 clients asked for 10,000 of 20 providers.

**Cause.** Two maps were sized for the count.

**Fix.** They are sized for the smaller of the count and the population. Also, a refused sample whose client has disconnected no longer
takes one of the 1,024 resume tokens; that was a lead, and has no test.

**Test.** `TestSampleAllocatesForThePopulationAndNotForTheCount` measured 1.9 MB per sample without the fix, against 66 kB with a count of 20.

**Reproduction.** `large-count-allocates-memory.mjs`: a peak of 892 MiB before, 66 MiB after.

**Cost.** No message, format or wait changes.
