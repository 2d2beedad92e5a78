# A refused ticket deleted a saved registration

- **Found by:** a model tester.
- **Symptom:** After a refused change and a restart, or after an upgrade from version 1, the registration was gone without a message.
- **Cause:** A change overwrote the saved intent, and a refusal removed every topic without a receipt in this process.
- **Fix:** The saved advertisement and the pending requests are separate. A refusal ends only a request whose caller receives it; any other is retried every 15 s. A change that needs a larger ticket is not signed before it has one. See [the design](../provider-state.md).
- **Test:** `TestRefusedChangeHasNoEffect` and `TestRefusalEndsNoResumedRequest` in `internal/node/write/provider`, which failed before the fix.
- **Reproduction:** all three scripts failed at f1cdbf1, and pass. Two relied on the shared pool of units that [A3](a3-shared-ticket-units.md) replaced, so their change was
  no longer refused. With six other keys that take two thirds of the network's units it is, and their unchanged checks pass.
- **Cost:** A refused ticket is requested again every 15 s, and a larger record waits for its ticket.
