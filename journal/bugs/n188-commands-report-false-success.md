# N188: two failures of the command line looked like success

Found by a model tester.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `completion PowerShell` printed the help text and exited with 0. | Cobra checks the arguments only of a command that can run. | It can run, so an unknown shell exits with 2. | `TestCompletionRefusesAnUnknownShell` |
| With `--json`, an unwritable `--proof` or `--receipt` printed only the result. | The file was written after the result. | It is written first. | `TestUnwritableDocumentPrintsOnlyAFailure` |

**Cost.** A sample whose proof cannot be written is not printed.
