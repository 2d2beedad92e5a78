# W35: a Unicode spelling changed a fixed parameter

- **Found by** a model tester.
- **Symptom.** `authority set` with U+017F in `max_lease_ms` changed that parameter.
- **Cause.** The guard compared the name, and `encoding/json` folds it.
- **Fix.** `ParseAssignment` accepts only ASCII names, and an authority votes only for an assignment in the canonical spelling. That also stops a second
  field inside a value. It is no replicated rule, so it protects version 2 too.
- **Tests.** `TestAuthorityVotesForCanonicalAssignmentsOnly` and a case of `TestApprovalsAreCheckedAndShownInStatus` fail without the fix.
- **Reproduction.** `fixed-parameter-spelling.mjs` is recorded as failing at f1cdbf1, and passes (1 run).
- **Cost.** No message, format or wait changes.
