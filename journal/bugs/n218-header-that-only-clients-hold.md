# N218: a client with a header that no server has is refused during an outage (open)

- **Found by** a model tester, on real processes. The servers were disconnected while a header was published, and the authorities then stopped.
  Clients that had the header got no lookups and no withdrawals until the authorities returned. Other clients were served. No answer was wrong.
- **Cause.** Servers only pull headers, from servers and authorities. The client knows that the running cohort has ended, and its successor never started.
- **No fix was implemented.** Two were considered:
  - The client could send the header in the existing announcement. That seals the cohort without a descriptor for its successor, so it [halts every client](n217-header-without-its-descriptor.md). No message pushes a descriptor, and the client need not have it.
  - The client could ignore the header. It cannot tell this case from a partition in which the successor saves writes, so complete results could lack them.
- **Test.** `TestKnownIssueClientWithAHeaderThatServersLackIsRefused` is expected to fail.
