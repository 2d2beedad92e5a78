# H26: one host exhausted a relay for all hosts

- **Found by** a model tester. One host started 60 large samples at once and received 8 MB. Other hosts were refused for 36 s.
- **Cause.** A call is admitted for about 2 kB, and its response is charged afterwards, also to the budget of all hosts.
- **Fix.** A response that arrives while its client is in debt is dropped, and costs only that client.
- **Rejected.** A few pending calls per host: an escalation through a relay needs many. Reserving an estimate: responses range from 100 bytes to 1 MiB.
- **Cost.** The relay still downloads the dropped responses, up to 64 at a time, once per debt.
- **Test.** `TestConcurrentCallsOfOneHostStayWithinItsShare` in `relay`: 9.6 MB were delivered without the fix.
