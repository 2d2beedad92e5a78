# N162: a restart dropped a PUT that followed a deferred DELETE

- **Found by:** a model tester. It was a regression of [N120](n120-undated-request-is-dropped.md)'s deferral.
- **Symptom:** a DELETE was deferred, a PUT ended as `not_saved`, and the disk was full during a renewal. After a restart, the node renewed the old content for good.
- **Cause:** the file named no previous advertisement, so the deferral's renewal looked like a later write.
- **Fix:** those renewals have [N160](n160-dated-change-is-dropped.md)'s bit and the unverified bit. A record with both can precede the request of such a file.
- **Test:** `TestAdvertisementAfterADeferredWithdrawalYieldsToNoUnstoredRenewal` failed before the fix.
