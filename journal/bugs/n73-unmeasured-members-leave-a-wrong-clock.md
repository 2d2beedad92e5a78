# N73: members without error bounds left a clock wrong

Found by a model tester. All cases need members that restarted while the authorities were down.

| How it showed | Cause | Fix |
|---|---|---|
| Members 0.9 s slow confirmed a seeker 1.45 s slow. It returned a lease 435 ms after its expiry. | A clock within 600 ms of the members is kept, which left them only 400 ms of their 1 s. | Lookups have a time of their own, `ReadLookupTime`. It is not before the upper end of the members' interval, plus 250 ms for drift. |
| An exact seeker followed members 1.9 s slow, and returned a lease 780 ms after its expiry. | Members without bounds move a clock by up to 2 s, since honest clocks differ by as much. | Nor is it before the system clock. Corrections by such members no longer add up to over 2 s. |
| Members booted 20 s fast and kept that time after NTP had stepped them back. An exact seeker stayed refused. | They answered each other with their corrected time. | A member whose time derives only from system clocks answers with its own. A node that they contradict measures every 10 s. |

No expired lease is returned if either the members or the node's system clock are within 1 s.

**Rejected.** Keeping `Now` within 1 s in the second case: an exact seeker with members 1.4 s slow receives the same messages as one 2.3 s fast with members 0.9 s fast.
`TestKnownIssueUnmeasuredMembersLeaveAClockBehind` therefore still fails: seats and the node's own records keep that error.
Following the step in `Now`: NTP steps members one at a time, and each would take the old time from the others again.

**Cost.** Without error bounds, a lease leaves results up to 2 s earlier, and usually 250 ms plus the one-way delay. A contradicted node asks a cohort every 10 s.
A majority of the system clocks must keep agreeing during the outage. A step of under 2 s can leave members that far apart for up to an hour.
Under protocol version 2, the third case remains. Following a backward step exposed [N103](n103-write-saved-before-a-future-snapshot.md).

**Tests,** which fail without the fix: `TestLookupTimeIsSafeIfTheMembersOrTheSystemClockAreWithinTheAllowance`, `TestUnmeasuredMembersDoNotSetLookupsBackInSmallSteps`,
`TestMembersAndProvidersFollowTheCorrectionOfACommonBootError` and `TestSlowMembersWithoutErrorBoundsDoNotDelayTheExpiryOfLeases`.
On real processes, the first two cases last list the provider 387 and 1,037 ms before its expiry. In the third, lookups resume 8 to 15 s after the last step.

## No rule keeps `Now` within 1 s

Without error bounds, a node learns only its distance from the members. Suppose that they are 550 ms ahead of it, as in the first case:

| Node | Members | Correction that leaves the node within 1 s |
|---|---|---|
| 1.45 s slow | 0.9 s slow | at least 450 ms |
| 0.9 s fast | 1.45 s fast | at most 100 ms |
| exact | 0.55 s fast | any of these, but no refusal: all clocks are within their 1 s |

The replies are the same in all three rows. So no correction serves the first two, and a refusal would stop a healthy network that restarts without
authorities. The first two rows each have a clock that breaks the assumption of 1 s.

By reading, every path that calls a lease valid uses the lookups' time: samples, listings, single providers, local and serving replicas, and watches.
The HTTP client's watch and `verify` take it from `checked_at`. Only the displayed ages of shards use `Now`.

## The refusal beyond 2 s stays

A node that such members contradict by over 2 s cannot tell whose clock is wrong. The earlier time returns expired leases, and the later one
[omits running providers](w7-seeker-adopts-members-error.md). `TestClockThatUnmeasuredMembersContradictRefusesLookupsUntilTheAuthoritiesReturn` pins the refusal.
