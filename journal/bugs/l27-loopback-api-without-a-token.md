# Any local user can use the API on loopback

**Found by** an earlier audit. Nothing changed, so there is no cost.

| Case | Verdict |
|---|---|
| No token on loopback by default | Impossible without breaking the released interface. Its documents call the API with plain `curl`, and the systemd unit runs the node as another user than its callers, so neither a default token nor a check of the socket's owner keeps them working. `--api-token-file` closes it. |
| The API is plain HTTP | TLS would be a new feature. Off loopback a token is required, and a proxy adds TLS. |
| `/v1/relay` needs no token in a public network | No fault: it forwards only reads that any peer may send by UDP, within [a share per host](h26-one-host-exhausts-relay.md). |

**Test.** `TestKnownIssueLocalClientWithdrawsWithoutAToken` is expected to fail.
