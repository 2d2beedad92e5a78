# N24: a stalled directory kept restarted providers out of complete results

- **Found by:** a model tester. It was a regression of the fix for [A2](a2-backup-undoes-withdrawal.md).
- **Symptom:** members and providers restarted after one longest lease, just as two of four authorities stopped. Complete listings were empty for 15 s.
- **Cause:** a provider waited 30 s for a ledger with a block after its start, and restarted members flag for only 15 s.
- **Fix:** the wait ends 9 s after the start, whatever the authorities answer. So that this exposes no backup, a later write counts from any f+1 ledgers,
  however old: only its absence needs a recent one. A provider without a valid ticket keeps waiting, because it could publish nothing anyway.
- **Cost:** none measured.
- **Tests:** `TestStalledDirectoryDelaysALapsedAdvertisementForLessThanTheRestartFlag` and `TestBackupYieldsToWithdrawalInAStalledLedger` failed before the fix.
- **Reproduction:** `stalled-directory-omits-providers.mjs` failed at 2d30f40, and passes in both variants.
