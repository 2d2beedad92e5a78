# N182: a chunked GET body was ignored

- **Found by** a model tester. With the body `tag=gpu`, the sample was complete and unfiltered.
- **Cause.** The check read `Content-Length`, which a chunked request lacks.
- **Fix.** It reads one byte of such a body. An empty one, as a proxy can send, is still accepted.
- **Cost.** None.
- **Test.** `TestChunkedBodyOfGETIsRefusedUnlessEmpty`.
