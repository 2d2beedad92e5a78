# W30: `verify` accepted edited proofs

**Found by** model testers. Members could be dropped from a sample proof together with a later `checked_at`. A receipt or a snapshot
could carry arbitrary `tag_evidence`.

**Cause.** Nobody signs `checked_at`, and the verifier allowed 60 s, although a seeker refuses to skip a lease that outlasts its shard's
certificate by 10 s. Only samples and draws read `tag_evidence`.

**Fix.** The verifier applies the seeker's rule, and prints `checked_at` and the number of skipped records. Seekers now apply it to required
endorsements too. Only a sample may have `tag_evidence`.

**What remains.** A member that expires within 10 s of the certificate can still be dropped, because a genuine sample can look the same.
Genuine proofs of earlier releases must verify, so the rule holds for leases from protocol version 2, and for endorsements from version 3.

**Tests.** `TestSampleSkipsOnlyLeasesThatEndWithinTheReadHorizon`, `TestOnlyASampleHasTagEvidence` and
`TestResumeIsStaleAfterAnEndorsementThatMayHaveBeenRenewed` fail without the fix. The first replaces
`TestSampleReplacesLapsedLeasesOnlyWithinTheCheckDelay`, which required a skip after 30 s to verify.

**Reproduction.** `sample-proof-dropped-members.mjs` and `tag-evidence-unchecked.mjs` failed before and pass after.

## Related leads

- A sample that waited for its snapshot could be complete with a proof that does not verify, because the verifier judges freshness from the
  manifest's time. `TestSampleWhoseProofWouldNotVerifyIsRefused` reproduced it. A sample with a proof and a download now apply both rules.
- A rejected document could [print its own lines](n20-verify-prints-forged-lines.md).

**Cost.** No message, format or wait changes.
