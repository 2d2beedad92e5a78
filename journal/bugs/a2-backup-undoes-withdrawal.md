# A restored backup undid a withdrawal

- **Found by:** a model tester, with a history checker.
- **Symptom:** a provider that was restored over one longest lease after its withdrawal, or during a cohort's gap, was listed again.
- **Cause:** only the cohort knew of the withdrawal, so the node could not tell a restore from a long shutdown.
- **Fix:** from version 3 on, the release of a ticket carries the withdrawal's issue time, and the ledger keeps it for 30 days.
  A resumed node asks f+1 authorities whenever the cohort can have deleted or lost a later record. Their ledgers must be dated
  after its start. State that is older than 30 days is not published until the next request.
- **Format:** `TicketRequest` has an optional third element, a batch an optional list of withdrawal times, and the ledger a map.
  All three are encoded as before under version 2. `FindWithdrawal` is a new method.
- **Cost:** a node that was off for over one longest lease waits for a new block, or for 9 s if the authorities are down. One that was
  off for over 30 days needs a request. The ledger holds up to 2^20 entries.
- **Tests:** `backup_test.go` in `internal/node/write/provider`, which failed before the fix, and `withdrawal_test.go` in the ledger and the authority.
- **Reproduction:** the checker's suites `disk` and `restoregap` failed at f1cdbf1, and pass with seed 1.

A model tester then showed that a node asked only under a header of version 3, so a return to version 2 hid the ledger's entries.
It now always asks (`TestBackupYieldsToWithdrawalAfterAReturnToVersion2`). Under version 2, an authority without the method counts as "none".

The first version waited 30 s for silent authorities. A model tester restarted members and providers together: the members' flag ended first, and complete
results were empty. The wait now ends after 9 s unless an authority answers from a current ledger (`TestSilentDirectoryDelaysALapsedAdvertisementForLessThanTheRestartFlag`).

## Rejected

| Option | Fault |
|---|---|
| Cohorts keep withdrawals for weeks | Every handover would carry them. |
| The ledger's own time, and a new ticket clears the entry | A late release would end a later advertisement, so that would have to wait for the authorities. |
| Wait for the authorities without a limit | In their outage, complete results would lack every provider that returns after ten minutes. |
| A sketch that never misses a withdrawal | A flood makes every answer "perhaps withdrawn", which keeps honest providers out. |

## What remains

- If the cohort has deleted or lost the withdrawal *and* the authorities are down, the restored node is listed from 9 s after its start
  until they return. It cannot tell a restore from a shutdown, and either choice breaks a promise. The ledger's entry survives, so it then withdraws again.
- The ledger does not remember changes, since each would be a vote. A change that has lapsed, or that a gap hides for over 30 s, is reverted.
- A withdrawal is not remembered under version 2, or if the disk is lost before the authorities confirm its release.
- A second restore of the same backup, after the first has published without the authorities, takes that record for a later advertisement and keeps it.
- A withdrawal on a full disk removes the file, so a restart before the release forgets that release.
