# N17: `dir = "~/data"` gave a node a new identity

- **Found by** a model tester. The node created a directory named `~` beside its config file, and `--check` passed.
- **Cause.** No shell expands a config value, or a flag of the form `--dir=~/data`.
- **Fix.** A path is refused, with the cause, if a part of it that does not exist starts with `~` or `%`, has a variable, or has outer spaces.
- **Failed attempt.** The first fix tested only the first character, and another tester found `/home/$USER/data`. The second missed `$(pwd)` and `~/..`.
- **Rejected.** Expanding it would silently change the identity of every node that already runs with such a setting.
- **Cost.** Whoever means such a name must create it first. A node that already runs with one keeps it.
- **Tests.** `TestConfigErrorsNameTheCause` and `TestPathsAndTokensAreNotMisread` in `cli`. `config-variable-creates-identity.mjs` failed for that tester, and passes.
