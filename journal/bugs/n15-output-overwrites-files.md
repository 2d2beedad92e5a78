# N15: `--proof` and `--receipt` overwrote keys and snapshots

- **Found by** a model tester, with a snapshot, the genesis file and `identity.key` as the output. Each command exited with 0.
- **Cause.** The file was written without a check. Only `draw` guarded its own input.
- **Fix.** Both flags refuse, before the operation, an existing file that is neither empty nor a proof or a receipt.
- **Rejected.** Refusing every existing file breaks scripts that repeat a command.
- **Cost.** The existing file is parsed once.
- **Test.** `TestPathsAndTokensAreNotMisread` in `cli` fails without the fix.
