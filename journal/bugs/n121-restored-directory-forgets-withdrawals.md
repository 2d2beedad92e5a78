# N121: a restore of all authorities forgot withdrawals

- **Found by:** a model developer, from reading.
- **Symptom:** a provider's backup from before such a withdrawal was published again.
- **Cause:** the provider kept nothing of an ended topic, so nobody could report it again.
- **Fix:** `withdrawal-time-v1` holds the latest 256 withdrawals. After a barrier, the provider releases each again, unless it advertises the topic.
- **Related:** a provider searched only new generations for a barrier, and so missed one that was cached after a later header. It now searches the whole cache.
- **Cost:** one vote and about five syncs per withdrawal and barrier, within half of the longest lease. The file keeps the names of ended topics.
- **Remains:** older withdrawals, and those of a provider that never caches the barrier (`TestKnownIssueRestoredAuthoritiesForgetTheWithdrawalOfAStoppedProvider`).
  Once the provider's backup is restored too, no disk holds the withdrawal. Its files and the replies equal those of a topic that was never withdrawn, so no rule is right in both.
- **Rejected, without a build:** every copy from before a barrier could wait for a request, as after a return to version 2. After a restore of a whole network from backups,
  complete results would then lack every provider.
- **Tests:** `TestWithdrawalIsStatedAgainAfterABarrier` and `TestBarrierThatArrivesAfterALaterHeaderCausesAClaim` failed before the fix.
