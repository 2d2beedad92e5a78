# N187: a value of `api-allowed-host` stopped an upgraded node

- **Found by** a model tester. The released version started with `*.example.org`. The next one exited with code 2, which systemd does not restart.
- **Cause.** The fix of N19 refused values that match no DNS name, although they are harmless.
- **Fix.** The node starts and logs a warning. `--check` still fails.
- **Cost.** None.
- **Test.** `TestUnusableAllowedHostDoesNotStopTheNode`.
