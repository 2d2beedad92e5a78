# N8: unanimous approvals never applied behind 256 others

- **Found by** a model tester of governance.
- **Symptom.** 100 of 308 unanimous bans stayed pending while each operator had 400 approvals of their own.
- **Cause.** A ballot always held the first 256 approvals, even if they never reached a quorum.
- **Fix.** An authority with more approvals selects by a hash of the proposal and the ledger time, which is the same on all authorities and changes every 4 s.
- **Cost.** Such an authority submits a new ballot every 4 s.
- **Tests.** `TestSharedApprovalsApplyBehindAFullBallotOfOthers` fails without the fix.
- **Reproduction.** `ballot-limit-blocks-approval.mjs` is recorded as failing at f1cdbf1, and passes (1 run).
