# N124: a backup undid writes from a return to version 2

- **Found by:** a model tester.
- **Symptom:** a DELETE and a PUT were saved under version 2, between two periods of version 3. An earlier backup then published the old content.
- **Cause:** nobody reported those writes, and the node took the directory's silence for proof.
- **Fix:** under version 2, a provider holds its latest changes and withdrawals as unreported, and reports them under version 3. The directory also states
  when the latest return ended, and an older copy waits for a request.
- **Format:** the ledger and the reply to `FindWithdrawal` have that time.
- **Cost:** each activation of version 3 causes one report per changed registration and remembered withdrawal. A current copy from before the end of a return needs a PUT if its lease has lapsed.
- **Remains:** a disk snapshot that is restored before the report.
- **Tests:** `TestWriteUnderVersion2IsReportedUnderVersion3` and `TestCopyFromBeforeAReturnToVersion2WaitsForARequest` fail without the fix. `TestLedgerDatesTheEndOfAReturnToVersion2` covers the ledger.
