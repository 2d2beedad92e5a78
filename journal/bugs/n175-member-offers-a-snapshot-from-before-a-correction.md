# N175: a member could offer a snapshot from before its clock was set back

- **Found by** a model tester from reading, and shown in a unit test only.
- **Cause.** A member of a topic with replicas offers its previous snapshot while the replicas load the latest, and judged its age by its
  timestamp. Without requests in between, one from before a backward correction was offered as fresh once its time came.
- **Fix.** The member discards an offer that it has held for over 8 s on the monotonic clock. That costs nothing with correct clocks.
- **Test.** `TestMemberOffersNoSnapshotFromBeforeItsClockWasSetBack` fails without the fix.
