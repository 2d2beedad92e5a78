# N17: `dir = "~/data"` gave a node a new identity

- **Found by** a model tester. The node created a directory named `~` beside its config file, and `--check` passed.
- **Cause.** No shell expands a config value, or a flag of the form `--dir=~/data`.
- **Fix.** A path that starts with `~` or `$` is refused, with the cause.
- **Rejected.** Expanding it would silently change the identity of every node that already runs with such a setting.
- **Cost.** Such a node must write `./~/data`. The changelog has the step.
- **Tests.** `TestConfigErrorsNameTheCause` and `TestPathsAndTokensAreNotMisread` in `cli`.
