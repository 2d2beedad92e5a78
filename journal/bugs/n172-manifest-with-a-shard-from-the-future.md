# N172: after a clock correction, a split topic's complete results omitted saved writes

- **Found by** a model tester, on real processes.
- **Symptom.** All members ran 2 minutes fast, and the root cohort was corrected 8 s before a shard's cohort. Complete samples and
  synchronized watches then omitted that shard's saved writes until the fast timestamp. No peer lied.
- **Cause.** Only a manifest's own timestamp was compared with the present. A shard's report from the future counted as fresh, and outranked all later ones.
- **Fix.** `IndexProof.IsFromFuture` covers the entries. Coordinators ignore a report that is over 2 s ahead, members sign no proposal with one,
  and seekers and replicas refuse such a manifest, which members of earlier releases still certify. Offline proofs are verified as before.
- **Cost.** A split topic has no complete results while one of its cohorts is over 2 s fast. If that cohort saved a write meanwhile, the
  refusals last until the fast timestamp, as for an unsplit topic ([N103](n103-write-saved-before-a-future-snapshot.md)).
- **Tests.** `TestCoordinatorKeepsNoReportFromTheFuture`, `TestMemberSignsNoInvalidProposal` and `TestManifestWithAShardFromTheFutureIsRefused`
  fail without the fix. The first and the last also require that a lead of exactly 2 s is accepted.
