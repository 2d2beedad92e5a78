# H22: one false replica hint refused all samples in a network without replicas

**Found by** a model tester, with `replica_pool_size=0` and one lying member.

**Cause.** Overload replies of unverified replicas suppressed the sweep. The seeker then asked an entry point for more replicas, but
ignored an answer without any.

**Fix.** Such an answer clears the hints, and the lookup sweeps. If no entry point answers, the descriptor decides.

**Test.** `TestFalseReplicasInANetworkWithoutAnyOnlyDelaySamples` fails without the fix.

**Reproduction.** `false-replica-hints.mjs`: 0 of 10 samples complete before, 59 of 59 after.

**Cost.** Such a lookup takes the slower sweep.
