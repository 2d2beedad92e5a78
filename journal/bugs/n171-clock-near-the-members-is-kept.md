# N171: a clock near the members' time was kept although it was over 1 s wrong

**Found by** a developer from reading, and shown in virtual time only. Members were 600 ms slow and stated that bound. A node that was 1.1 s slow kept its clock.
Its seats and records used that time. Lookups did not, since they have [a time of their own](n73-unmeasured-members-leave-a-wrong-clock.md).

**Cause.** A clock within 600 ms of the members was always kept, which assumes that they are within 400 ms.

**Fix.** If the error bounds do not prove the clock within 1 s, but prove the members' time within 750 ms, the node takes that time.

**Remains.** With wider bounds, and when a measurement in force is renewed, the clock is kept; see [N102](n102-distant-members-lose-their-error-bounds.md).
Members cannot set back a measurement in force, so a renewal that corrected it would be rejected, and seats would be left without one.

**Cost.** An exact clock can move by up to 600 ms towards such members.

**Tests.** `TestClockNearTheMembersIsCorrectedUnlessTheirErrorBoundsConfirmIt` fails without the fix. `TestRenewalKeepsAClockThatTheErrorBoundsNoLongerConfirm` covers the renewal.
