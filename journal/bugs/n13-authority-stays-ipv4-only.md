# N13: an authority whose name failed at its start never listened on IPv6

- **Found by** a model tester, with a DNS that failed for the first 3 s of each start. IPv6-only hosts could neither look up nor advertise.
- **Cause.** One lookup selects the socket, and a failure counted as "no AAAA record".
- **Fix.** A failure repeats the answer of the last start, which the file `dual-stack` keeps. The first start of this release has no such answer.
- **Rejected.** Listening on all addresses after a failure: a host with several addresses could then answer from the wrong one.
- **Cost.** None.
- **Test.** `TestFailingDNSKeepsTheIPVersionsOfTheLastStart` in `authority`. The tester's script passes.
