# H25: connections without the token blocked the API

- **Found by** a model tester. With 2,048 idle connections that had got 401, the owner's request had no answer after 60 s.
- **Cause.** One limit for all connections, which idle ones held for 2 minutes.
- **Fix.** At the limit, the server closes the oldest connection that has carried no authorized request and is at least 1 s old.
- **Rejected.** A limit per host would cut off an application server or a proxy with many legitimate connections. Closing after 401 leaves the
  connections that send nothing. Evicting without the 1 s resets a client that opens many connections before it writes.
- **Cost.** At the limit, connections of the public relay can be closed. A flood still delays a new connection by its place in the kernel's backlog, by
  calculation 1 s per 2,048.
- **Test.** `TestConnectionsWithoutTheTokenDoNotBlockTheAPI` in `httpapi` times out without the fix. The tester's script passes, in 7 ms.
