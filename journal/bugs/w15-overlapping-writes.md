# Overlapping writes failed at once as `not_saved`

- **Found by:** a model tester.
- **Symptom:** The earlier write got 503 even if it was saved, and its retry undid the later one.
- **Cause:** A new request ended the previous one with an error that looked transient.
- **Fix:** A write that was sent waits for its own receipt. A write that later PATCH requests build on shares their receipt. Any other replaced write fails with `ErrSuperseded` (409).
- **Test:** `TestOverlappingUpdatesShareTheirReceipt` and `TestReplacedWriteIsSavedOrSuperseded` in `internal/node/write/provider`, which failed before the fix.
- **Reproduction:** all four scripts failed at f1cdbf1, and pass.
- **Cost:** Clients must handle 409, which the changelog lists.
