# A banned provider reported its registrations as saved

- **Found by:** a model tester.
- **Symptom:** the status said `saved`, although the cohorts had removed the records.
- **Cause:** the status looked only at the last receipt, and the next ticket request was hours away.
- **Fix:** a ban in the latest header or check-in starts a ticket request. While the authorities refuse that, the registration is
  `pending` with their error, and the status warns.
- **Test:** `TestBannedProviderReportsItUntilTheBanIsLifted` in `internal/node/write/provider`, which failed before the fix.
- **Reproduction:** the bug has no script.
- **Cost:** A banned provider repeats a ticket request while the ban lasts.
