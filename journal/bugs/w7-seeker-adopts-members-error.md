# A seeker discarded its correct clock for that of wrong members

Found by a model tester who attacked the fix of W7. With the authorities down, NTP stepped members of f1cdbf1 so that they ran 25 s fast.
The seeker took their time, and 71 of 105 complete listings lacked a running provider. A seeker of f1cdbf1 refused them.

**Cause.** A certificate from the future ended the measurement, and the members that had signed it then supplied the next one.

**Fix.** A measurement by members is *disputed* if it is over 600 ms from the last undisputed one, while that is under an hour old and the
system clock has not been stepped or slewed. Lookups are then refused with `clock`. Seats and records use the disputed time, so paused members and
providers still recover. A node in the mode `seek` discards it.

**Cost.** Under protocol version 2, no node can tell its own pause from members that run fast. So a paused virtual machine refuses its lookups until the
authorities answer or its measurement is an hour old, and then takes the members' time. [Version 3 tells them apart](w7-members-state-their-error.md).
One cohort with fast clocks can also make a node refuse all topics, until a retry draws a cohort that confirms the earlier measurement.

A lookup that was already fetching records could still finish with a disputed time that is behind, and then returned an expired lease. It is now refused too
(`TestLookupIsRefusedIfTheClockBecomesDisputedWhileItFetches`, which fails without that check).

**Test.** `TestMembersThatContradictAMeasurementDoNotSynchronizeLookups` fails without the fix. `TestLookupOnlyClockDiscardsADisputedMeasurement` covers the mode `seek`.
`seeker-adopts-members-error.mjs` failed for the tester, and passes in both variants with `clock_offset_ms=0`.
