# N200: the network halted for good after a ban of the whole roster

- **Found by** a model tester. All serving nodes advertised a topic. After a ban and an unban of their subnet, or the revocation of their invitation, none was admitted again and no header followed.
- **Cause.** A regression of [N151](n151-returning-key-is-omitted.md). The ledger refused a key until every cohort had been drawn again, and a draw needs a roster.
- **Fix.** A key that offers a seat is admitted as soon as its exclusion ends. Only its tickets wait for the draw. Other keys wait as before.
- **Cost.** Such a serving node is ready for up to an epoch while its registrations are pending because of the ban.
- **Test.** `TestWholeRosterReturnsAfterAnUnban` fails without the fix.
- **Documentation.** The same tester found that a revoked key's wait was understated by `max_lease_ms`, and that the draw after a ban of the whole roster does not wait for `min_roster_size`. Both statements are corrected.
