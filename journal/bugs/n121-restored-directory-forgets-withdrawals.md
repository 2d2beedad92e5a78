# N121: a restore of all authorities forgot withdrawals

- **Found by:** a model developer, from reading.
- **Symptom:** a provider's backup from before such a withdrawal was published again.
- **Cause:** the provider kept nothing of an ended topic, so nobody could report it again.
- **Fix:** `withdrawal-time-v1` holds the latest 256 withdrawals. After a barrier, the provider releases each again, unless it advertises the topic.
- **Related:** a provider searched only new generations for a barrier, and so missed one that was cached after a later header. It now searches the whole cache.
- **Cost:** one vote and about five syncs per withdrawal and barrier, within half of the longest lease. The file keeps the names of ended topics.
- **Remains:** older withdrawals, and those of a provider that never caches the barrier.
- **Tests:** `TestWithdrawalIsStatedAgainAfterABarrier` and `TestBarrierThatArrivesAfterALaterHeaderCausesAClaim` failed before the fix.
