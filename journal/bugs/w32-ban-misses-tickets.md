# W32: a ban missed tickets that the ledger had forgotten

- **Found by** a model tester.
- **Symptom.** A provider stayed listed after a second ban, after a ban that followed an upgrade from version 1, and after it moved into a banned subnet.
- **Cause.** A header listed a banned key only if the ledger had its slots at the moment of the ban. Tickets outlive those slots, and a refused claim changed nothing.
- **Fix.** From protocol version 3, `getRecordExpiry` decides for every key whether it can have a live record. It also covers unbanned keys and expired admissions
  (`FormerHolders`), and all keys for one ticket lifetime after an upgrade from version 1. Authorities vote on the banned claim of such a key, and f+1 votes exclude it.
- **Cost.** A header with new bans recreates all cohorts, and peers choose when they move, so such headers come at most once a minute.
- **Limit.** The ledger learns an address only from a check-in. A key that stops checking in before it moves, or since version 1, needs a ban by ID.
- **Tests.** `TestSecondBanVoidsTicketFromBeforeTheFirst`, `TestBanAfterVersion1VoidsUnknownTickets`, `TestMoveIntoBannedSubnetVoidsTicketsAtALimitedRate` and
  `TestBanVoidsTheLastRecordOfAnExpiredAdmission` (a lead of a later tester) fail without the fix.
- **Reproduction.** `second-ban-ignored.mjs`, `ban-after-upgrade-ignored.mjs`, `move-into-banned-subnet.mjs` are recorded as failing at f1cdbf1, and pass (1 run each).
