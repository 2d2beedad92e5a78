# W17: a ticket beyond the regular slots ended early in an outage

- **Found by** a model tester.
- **Symptom.** A key that had used 64 topics left complete results one longest lease after the authorities stopped.
- **Cause.** Such a ticket lasted one longest lease, to free the slots of short-lived topics.
- **Fix.** From protocol version 3 it lasts `header_lifetime_ms` longer. The bound on a key's unexpired tickets grows in proportion (1,408 by default), so a key can
  use as many short-lived topics per hour as before.
- **Cost.** Those tickets count against their subnet's and cohort's units seven times as long. Keys of one subnet share 2,048 units for them.
- **Tests.** `TestTicketBeyondTheRegularSlotsOutlastsTheHeader` fails without the fix. `TestReleasedSlotsAreReusedUpToABound` now checks the bound of each version.
- **Reproduction.** Both `short-ticket-in-outage.mjs` are recorded as failing at f1cdbf1, and pass (1 run each).
