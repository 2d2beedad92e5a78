# N23: seats did not start if the members could not agree on the time

Found by a model tester who attacked the fix of W5. After a restart without authorities, two members 0.9 s fast and two 0.9 s slow never measured their clocks,
and every lookup was refused. So did three of four members behind a NAT without hairpinning.

**Cause.** A measurement needed a majority within 600 ms of one offset. A member read its own clock through a datagram to its public address.

**Fix.** If a majority spans no more than honest clocks can, f+1 members bound the time from each side. A system clock between those bounds stays as it is.
A member reads its own seat locally. Both work under protocol version 2 too.

**Rejected.** The midpoint of the majority's bounds: while honest members are silent, liars choose one end (`TestLiarsCannotUseTheSkewOfMembers`).

**Cost.** Such a measurement waits for all members, up to 1.55 s for each silent group.

**Test.** `TestMembersWhoseClocksAreTwoAllowancesApartYieldATime` and `TestMemberReadsItsOwnSeatWithoutADatagram` fail without the fix.
`member-skew-blocks-restart.mjs` failed for the tester, and passes in both variants (118 of 121 and 121 of 123 listings complete).
