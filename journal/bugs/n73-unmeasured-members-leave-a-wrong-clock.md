# N73: members without error bounds can leave a clock wrong (open)

Found by a model tester, also on the build before the [error bounds](w7-members-state-their-error.md). All cases need members that restarted while the authorities were down.

| How it showed | Cause | Fix to try |
|---|---|---|
| Members 0.9 s slow confirmed a seeker 1.45 s slow. It returned a lease 436 ms after its expiry. | A clock within 600 ms of the members is kept, which leaves them only 400 ms of their 1 s. | Without an error bound, advance to the members' lower bound. |
| An exact seeker followed members 1.9 s slow, and returned a lease 828 ms after its expiry. | Members without bounds move a clock by up to 2 s, since honest clocks differ by as much. | Without an error bound, judge leases by the later of the system clock and the corrected one. |
| Members booted 20 s fast and kept that time after NTP had stepped them back. An exact seeker was still refused 85 s later. | `Now` compensates a backward step even for a time that nobody measured. | Follow the step if the time has no error bound. |

No fix was tried: there was no time left to have one tested.

**Tests,** expected to fail: `TestKnownIssueUnmeasuredMembersLeaveAClockBehind` and `TestKnownIssueMembersUndoTheCorrectionOfAFastBoot`.
