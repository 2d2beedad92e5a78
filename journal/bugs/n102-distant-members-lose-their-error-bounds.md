# N102: distant members could not correct a clock late in an outage

Suspected from reading, and shown by a developer in virtual time only. With round trips of 500 ms to the authorities and to the members,
a new node with a wrong clock refused lookups after an hour's outage.

**Cause.** An error bound above 750 ms was discarded, to leave 250 ms for the local clock. The two round trips could add up to only 640 ms.

**Fix.** Bounds of up to 1 s count, and lookups add the excess over 750 ms to their time. The two round trips can add up to 1,140 ms.

**Remains.** Beyond that, the timestamps do not prove the time within 1 s, and a node whose clock is over 2 s wrong refuses lookups.

**Cost.** Leases leave results up to 250 ms earlier. Such a measurement waits for all members.

**Open.** Later drift can take `Now`, which seats and records use, 250 ms beyond its 1 s. Lookups still return no expired lease.
An attempt ended the measurement once its bound plus the drift exceeded 1 s, and took the members' time. The clock stayed 1.1 s slow: their bounds
had grown as much, so the new measurement proved nothing and kept it. Only a refusal is left then. It would also stop exact clocks, which
receive the same replies, within the hour for which cohorts must work without authorities.

**Test.** `TestDistantMembersCorrectAClockAtTheEndOfAnOutage` fails without the fix. `TestKnownIssueClockDriftsBeyondItsAllowanceAfterALargeErrorBound` is expected to fail.
