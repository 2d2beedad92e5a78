# A restarted libp2p application lost its ticket in a directory outage

- **Found by:** a model tester.
- **Symptom:** `Advertise` failed 8 s after the restart, and complete samples lacked the provider.
- **Cause:** the router withdraws leftover registrations, and a saved withdrawal deleted the ticket.
- **Fix:** the ticket stays until the authorities confirm its release, and a new advertisement uses it meanwhile.
- **Test:** `TestTicketOutlivesAWithdrawalWhileItsReleaseIsPending` in `internal/node/write/provider`.
- **Reproduction:** the script failed at f1cdbf1, and passes.
- **Cost:** The ticket stays on disk until its release.
