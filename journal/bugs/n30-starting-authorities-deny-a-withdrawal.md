# N30: two starting authorities counted as "no withdrawal"

- **Found by:** a model tester, by reading. It was reproduced with a mock directory, not on real processes.
- **Symptom:** under a header of version 2, a restored provider published a topic whose withdrawal the ledger holds.
- **Cause:** an authority that lacks `FindWithdrawal` counts as an earlier release. One that still opens its ledger gives the same reply.
- **Fix:** the reply counts only if the authority answers `GetTimestamp`, which it adds last, and then still lacks the method.
- **Cost:** two more calls to each authority of an earlier release.
- **Test:** `TestStartingAuthoritiesRuleOutNoWithdrawal` failed before the fix.
