# Row 2: an extension needs more than a quorum

**Found by** an earlier audit. Without authorities, a network stops once 27% of its witnesses are silent, although each cohort still has a quorum.

**Verdict: impossible without giving up another promise.** Of N witnesses, b < N/3 lie. Suppose that extensions need x signers and fences y. If x + y ≤ N + b,
a partition can give x − b honest witnesses to the old cohorts and y − b to their successors, and the liars sign for both. Both then issue receipts, and each one's
complete results lack the other's saved records. So x = 2N/3 needs y > 2N/3, and no fence exists after the loss of a third, which is the case for which it is needed.
Writes would then stay unsaved for up to an hour after such a loss, where 60% of the members now suffice. Both failures are refusals, and the present one also needs an outage of the directory.

**Tests.** `spec/fence.pml` with `WITHOUT_EXTENSION_QUORUM` sets x to a quorum, and Spin finds the counterexample. `TestQuorumsOfAllCohortsSufficeForAnExtension` is expected to fail.

The stop after one header lifetime is the bound on how long an old roster is trusted, and `header_lifetime_ms` sets it.
