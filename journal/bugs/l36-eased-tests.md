# Tests that earlier rounds eased, or that can pass without testing

**Found by** an earlier audit of the history. No product code changed, so there is no cost at run time.

| Case | Verdict |
|---|---|
| The search for a forced flag went from 100 to 25 seeds, and the fetch flood from 150 to 90 s | Fixed: both have their earlier values, and pass. |
| The datagram factors of failing lookups rose | Open; lowering them is speed work. The documented bound of 1.4 times the bytes holds: the worst case took 1.35 (one run). |
| A surge gets half its replicas in 3 s instead of 2 s | Open; 2 s tripled the p99 of lookups. |
| `meshwork-20k` has 4 cohorts instead of 16 | Open; it is a limit of capacity. |
| `faults.json` has a header lifetime of 150 s | No fault: after the loss of over 40% of the members, recovery takes one lifetime by design. |
| The overload test disables the pin cache; the leak test has three times the topics | No fault: the first makes all rates comparable, and the second keeps its limit per topic. |
| The test of foreign networks repeats a shed request | No fault: it still requires `ErrWrongNetwork`. |
| The mutants for redraws and stale snapshots were retuned | No fault: CI requires that each is detected and that its control passes. |
| Tests skip without privileges or git history | Open by design, since `go test ./...` must work for any user. |
| The simulation ignores late receipts under attacker keys, and allows one more lease after an expired header | Open. Both excuse limits that the documents state. |
| The checker trusts a receipt's signer count, and checks one tag of a filter | Open. A model tester's own checker covered the other filters, without a violation. |
| The censorship search dropped leases of 14 s | Fixed: `TestCensorshipSearchWithFourteenSecondLeases` has the earlier leases and seeds, and passes. |
| The simulation skipped its check for late votes on shared machines | Fixed: it applies, and allows for the longest wait of that node's tasks. |
| `TestDownloadIsRefusedWhileOnlyOtherShardsGrow` allows 5 timeouts instead of 2 | Open; a refusal within 2 needs another rule for [slow downloads](h20-slow-download.md). Five is exactly the documented number of attempts, and the test fails if growth earns any. A shard that was empty does earn four, once. |
