# N174: a provider that restarts during an outage, with two headers that no server has, is absent from complete results (open)

- **Found by** a developer from reading, and shown in virtual time only.
- **Symptom.** As in [N173](n173-provider-restarts-with-a-header-that-servers-lack.md), if every server missed two successive headers that the provider received.
  By reading, one such header suffices under protocol version 2, whose members do not prove a provider's own record.
- **Cause.** A provider stores two headers, and asks only their cohorts for the time and for its own record.
- **Attempt.** The fix of N173 goes back one header, and does not cover this case. Going back further was not implemented: the clock would take
  its time from older cohorts, and it derives the members' protocol version from the last two headers only.
- **Test.** `TestKnownIssueProviderWithTwoHeadersThatServersLackIsAbsentAfterARestart` is expected to fail.
