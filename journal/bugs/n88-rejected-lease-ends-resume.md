# N88: the lease of a provider that the filter rejects ended a resume

**Found by** a model tester. 11 to 15 of 20 resumed samples were `stale`, so any key with a short lease could force a new draw of an endorsed quorum.

**Cause.** The rule for leases that may have been renewed applied to every skipped record.

**Fix.** It applies only to records that matched.

**Cost.** The previous release's `verify` rejects the proof of such a sample, which used to be refused. The changelog has the step.

**Test.** `TestResumeIgnoresTheLeaseOfAProviderThatItsFilterRejects` fails without the fix. `filtered-resume-stale-for-other-lease.mjs` failed for the tester, and passes.
