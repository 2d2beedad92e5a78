# A raised ticket lifetime stopped the renewal of tickets

- **Found by:** a model tester.
- **Symptom:** The ticket expired, and the provider was absent in a directory outage.
- **Cause:** The next request followed after a 48th of the new lifetime.
- **Fix:** The delay is at most a 24th of the held ticket's remaining time. That also extends the short ticket of a key with many released topics as soon as the ledger allows.
- **Test:** `TestTicketIsRequestedBeforeItsExpiryAfterLifetimeIsRaised` in `internal/node/write/provider`, which failed before the fix.
- **Reproduction:** the script failed at f1cdbf1, and passes.
- **Cost:** A short ticket is requested more often.
