# N11: `withdraw` reported `saved` for a key that it had just created

- **Found by** a model tester. `withdraw --genesis` without the provider's `--dir` exited with 0, and the provider stayed listed.
- **Cause.** The command's peer creates a missing key, and a withdrawal needs no earlier advertisement.
- **Fix.** `withdraw` refuses a directory without a key, and creates nothing.
- **Remaining.** The directory of another provider still withdraws that provider. The output names the ID.
- **Cost.** None.
- **Test.** `TestPathsAndTokensAreNotMisread` in `cli` fails without the fix.
