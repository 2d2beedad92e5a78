# N81: errors showed the password of `--api`

**Found by** a model tester: `--api http://:TOKEN@host` printed the token in its errors. `--help` also printed `$COHORTNET_API` as the default.

**Cause.** The client kept one URL for requests and messages.

**Fix.** It keeps the credentials apart, and adds them to each request. The help shows the built-in default. `--relay` already omitted its password.

**Cost.** None at run time.

**Test.** `TestClientSendsThePasswordOfItsURLAndNeverShowsIt` fails without the fix.
