# Row 28: floods of one server

Found by an earlier audit. Both end in refusals, never in a wrong answer. No code changed.

| Situation | Verdict |
|---|---|
| About 100 hosts take one server's capacity for lookups | impossible without a new feature. Seekers have no credentials, so those hosts look like 100 busy seekers. `TestKnownIssueAHundredHostsTakeTheCapacityForLookups`: 82 of 91 other calls to that server fail. Rounds and writes keep their priority, and seekers ask other servers. |
| A flood without the lookup bit passes the socket filter | impossible without a new feature. The kernel sees only what the sender wrote, so a filter on any other field is passed by a flood that looks like votes. Telling those apart takes authenticated datagrams. |
