# A7 regression: in a small split topic, a lease that was not drawn ended every resume

**Found by** a model tester. With 4 short leases among 24 providers, 30 of 30 resumed samples of 1 were refused as `stale`.

**Cause.** Since the [fix of A7](a7-lapsed-lease-share.md), such a sample reads every record. The seeker and the verifier applied
the rule for leases that may have been renewed to each record that was read, not only to the drawn ones.

**Fix.** A lease that outlasts its shard's certificate by 10 s keeps its position, so its end does not change the draw. The sampler
lists the records that it skips, and the seeker and the verifier judge only those.

**Limit.** The draw is exactly uniform, and a sample that draws such a lease is still `stale`, as in a larger topic. For a count above 1, the
samples that remain complete can favor the other providers of that lease's shard. That follows from the strata; see [N140](n140-resumed-samples-favor-a-shard.md).

**Test.** `TestResumeInSmallSplitTopicIsStaleOnlyIfADrawnLeaseEnded` fails without the fix. It also checks that a resume returns the
same providers as before the lease ended, and that its proof verifies.

**Reproduction.** `resume-stale-for-undrawn-lease.mjs`: 30 of 30 resumes failed before, and 0 of 30 after (one run). Both scripts of W30 still pass.

**Cost.** The previous release's `verify` can reject a proof that relies on the new rule.
