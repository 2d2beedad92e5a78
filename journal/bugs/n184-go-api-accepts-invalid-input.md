# N184: further faults of the Go API

Found by a model tester. A developer found the same panic in `VerifyIdentity` and `Endorse` from reading. No fix has a cost.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `WaitReady` returned nil after `Close`. | It looked for the stop only after a failed attempt. | It returns `ErrClosed`. | `TestClosedNodeIsNotReady` |
| `Draw` and `VerifyDraw` panicked on nil. | No check. | `ErrInvalidArgument`. | `TestNilArgumentIsInvalid` |
| An `IdentityKey` with another key's public half was accepted. | Only its length was checked. | `New` derives the key from its seed and compares. | `TestInvalidConfigIsNamed` |
| `Endorse` accepted such an `issuerKey`. | The same. | It shares `New`'s check. | `TestInvalidArgumentIsNamedAndNotStored` |
