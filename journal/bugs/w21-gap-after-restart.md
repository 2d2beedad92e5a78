# A restart within a third of a 60 s lease left a gap

- **Found by:** a model tester.
- **Symptom:** complete results lacked the provider for up to 3 s.
- **Cause:** a stop just before the renewal left 7 s for reading the own record, renewing it and its visibility.
- **Fix:** a clean stop first renews each lease that is due and has less than a third plus 20 s left.
- **Cost:** the stop takes up to 3 s longer, within its previous bound.
- **Limit:** a crash renews nothing, so its margin is unchanged.
- **Test:** `TestCleanStopLeavesTimeForRestart` in `internal/node/write/provider`, which failed before the fix.
- **Reproduction:** both scripts failed at f1cdbf1, and pass: 0 of 46 and 0 of 24 restarts left a gap.
