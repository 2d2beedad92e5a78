# W28: a redirect made a write report success

- **Found by** a model tester. Behind a proxy that answered 301, `withdraw` and `advertise` exited with 0 and changed nothing.
- **Cause.** `http.DefaultClient` follows 301, 302 and 303 with GET. The registration's GET response then decoded as a confirmation, because any
  JSON object does. Reads had the same gap: `doctor` passed on `{}`.
- **Fix.** The client follows no redirect that changes the method, and names its `Location`. Every call checks that the object is of the expected kind.
- **Cost.** None.
- **Tests.** `TestWriteFollowsOnlyRedirectsThatKeepItsMethod` and `TestClientRejectsObjectsOfAnotherKind` in `httpapi`. Both fail without the fix. The tester's script passes.
