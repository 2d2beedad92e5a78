# A node without an invitation is not admitted behind a NAT pool

- **Found** earlier; the list of known bugs did not say by whom. `doctor` advised only to wait for the puzzle.
- **Cause.** A claim names the source address, against which the caps count, and needs f+1 equal votes. Such a NAT shows each authority another address.
- **Fix.** Only of the advice, which now names `--invitation`. An invited node's claim has no address.
- **Open.** To admit the key, the ledger would have to count it against an address that only one authority has seen, and a liar could name any. That is a new rule, and was not tried.
- **Cost.** None.
- **Tests.** `TestAdviceForAPendingAdmissionNamesTheInvitation` fails without the fix. `TestKnownIssueKeyBehindANATPoolIsNotAdmitted` is expected to fail.
