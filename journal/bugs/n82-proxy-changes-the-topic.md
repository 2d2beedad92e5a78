# N82: behind nginx, commands acted on another topic

**Found by** a model tester. With `proxy_pass http://host/;`, `withdraw /chat` withdrew `chat` and printed `saved`, and `sample /chat` was complete and empty.

**Cause.** nginx decodes `%2F` and merges slashes, so the node saw a clean path of another topic.

**Fix.** For a name with a slash, the command puts the topic's ID into the path, and its name into the header `Cohortnet-Topic`.
The node refuses a header that differs from the path. The dashboard cannot hash without TLS, so it sends only the header, and gets that refusal.
A node cannot detect the change for a client that sends neither; the API's page says what to send.

**Cost.** One request header. A node of the previous release ignores it, and shows such a topic by its ID.

**Test.** `TestTopicNamesSurviveAProxyThatCleansPaths` fails without the fix. `nginx-changes-topic.mjs` failed for the tester, and passes.
`TestKnownIssueProxyChangesTheTopicOfAPlainClient` shows a client that sends neither, and is expected to fail.
