# N70: a time that members had supplied blocked their own correction

Found by a model tester. Without authorities, members booted 10 s slow, and a seeker took their time. After NTP had corrected them, the seeker refused all lookups for up to an hour.

**Cause.** Their earlier time counted as a measurement that they must not contradict.

**Fix.** Members can advance a time that only members without [error bounds](w7-members-state-their-error.md) had supplied, if the system clock agrees with the result.
Under protocol version 3, lookups do not take the earlier time at all.

**Cost.** None measured. They still cannot set a time back, so under version 2, members that booted fast leave such a seeker refusing for up to an hour.

**Test.** `TestMembersThatCatchUpWithTheSystemClockReplaceTheirEarlierTime` fails without the fix. `members-baseline-blocks-recovery.mjs` failed for the tester, and passes.
