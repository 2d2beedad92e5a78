# M13: some failures had no `{status, reason}`

- **Found by** two model testers: several commands with `--json` printed nothing, and unknown routes answered in plain text.
- **Cause.** Each command had to report each of its failures, and `ServeMux` has its own 404 and 405.
- **Fix.** `cli.Execute` prints the object once, for every error of a command that has printed no result. `checkRoute` answers unknown routes.
- **Cost.** None.
- **Tests.** `TestEachFailurePrintsOneObjectWithJSON` in `cli` and `TestMalformedRequestsNameTheParameter` in `httpapi` fail without the fix. Both scripts pass.
