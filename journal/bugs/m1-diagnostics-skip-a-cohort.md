# M1: diagnostics passed while an added cohort was stalled

- **Found by** a model tester. The directory added a cohort under load, two of its four members were killed, and `doctor` and `/healthz` passed.
- **Cause.** The probe topics assumed equal ranges in index order, so two probes asked one cohort.
- **Fix.** They come from the header's layout: the middle of one of the cohort's ranges, or else a split topic with a leaf in it.
- **Cost.** `/v1/cohorts` has no signer or record count for a cohort that holds only leaves, since no lookup returns its certificate.
- **Test.** `TestDiagnosticsCoverCohortsThatTheDirectoryAdded` in `test/health` fails with equal ranges.
