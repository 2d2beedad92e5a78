# N89: systemd never restarted a program whose address was not up yet

**Found by** a model tester. An authority whose metrics port was in use, or a node whose API address was not up, exited with code 2.

**Cause.** Every error of those two settings counted as a usage error.

**Fix.** An error of a socket or of an unreachable name server exits with 1, for `listen` too. A malformed address and `--check` keep code 2.

**Cost.** systemd keeps restarting a program whose address never comes up.

**Test.** `TestOnlyAMalformedListenAddressPreventsARestart` fails without the fix. `transient-failure-exits-with-2.mjs` failed for the tester, and passes.
