# H11: a crash was never restarted

- **Found by** two model testers. A panic, such as on a full disk, ended a node or an authority with exit code 2, which the unit takes for a bad setting.
- **Cause.** That is the Go runtime's code for a panic or a fatal error.
- **Fix.** The program sets the traceback level `crash`, so it ends with SIGABRT. Installed units need no change. That signal wrote a core file,
  which holds the private keys, so the program also sets its core limit to 0.
- **Rejected.** Another code for bad settings: 2 is documented, and installed units name it.
- **Cost.** A crash prints all goroutines, and leaves no core file to debug.
- **Test.** `TestCrashDoesNotExitWithTheUsageCode` in `cli` fails without either part. Both scripts pass.
