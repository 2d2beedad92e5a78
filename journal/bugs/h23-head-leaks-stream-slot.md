# H23: `HEAD` leaked an event stream

- **Found by** a model tester. After 64 `HEAD` requests on keep-alive connections, every watch was refused.
- **Cause.** A `GET` pattern also matches `HEAD`. The server discards that body, so no write failed and the stream never ended.
- **Fix.** `HEAD` returns after the headers. No other route streams without end.
- **Cost.** None.
- **Test.** `TestHeadRequestsHoldNoEventStream` in `httpapi` times out without the fix. The tester's script passes.
