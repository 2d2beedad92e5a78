# N155: three faults of the Go API

Found by a model tester. Each test fails without its fix, and none has a cost.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A caller that erased `Config.IdentityKey` after `New` ended its renewals. | The node shared the slice. | `New` copies it, and `RelayURLs`. | `TestCallerCanEraseItsIdentityKey` |
| `Status().Ready` was true after `Close`. | It looked only at the header and the admission. | A closed node says so. | `TestClosedNodeIsNotReady` |
| Errors of `LoadGenesis` and `ParseGenesis` matched no exported error. | They were returned as they were. | They match `ErrInvalidConfig`. | `TestInvalidConfigIsNamed` |
