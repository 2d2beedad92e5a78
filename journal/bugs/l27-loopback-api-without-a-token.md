# Any local user could write through the API on loopback

**Found by** an earlier audit, and again by a model's review. A first verdict called a fix impossible, because the systemd unit runs the node as another user
than its callers. That weighed one upgrade step above a wrong result under default settings.

**Fix.** Without a token, a write needs a connection of the node's user, of root, or of a user in `--api-writer`. Every route except `GET` and three listed
stateless `POST`s counts as a write, so a new route is closed by default. Identity proofs count, because they use the node's key.

| Way to find the user | Verdict |
|---|---|
| `/proc/net/tcp`, or a `sock_diag` dump | Visits every socket of the machine. |
| One `sock_diag` query for the client's addresses | **Chosen.** One lookup in the kernel's hash table. |
| A Unix socket with `SO_PEERCRED`, or a default token | Breaks every documented `curl` call, also those of the node's own user. |
| The TCP tables of macOS and Windows | Visit every socket, and could not be run here. There, the node stores a token per start in its user's configuration directory, and the client sends it. |

**The query alone is unsafe.** For a closed socket the kernel shows user 0. Without a connected socket it describes a listener on that port. After a reset, a connection
of root can take the same addresses. So the client's socket must be established and have an inode, and *afterwards* the accepted socket must still be established:
a second connection with those addresses cannot exist beside it. The overflow ID of a user namespace counts as unknown.

**Proxies.** A proxy under root would pass its rights to all its clients, so a write with a forwarding header is refused. A proxy that adds none cannot be told from its user.

**Cost.** One query takes 18 µs with one open connection, and 19 µs with 5,000 (`BenchmarkFindPeerUser`, one run on two cores of a busy machine).
Reads make no query. A caller under another user needs `sudo`, `api-writer` or a token. On macOS and Windows, programs other than the CLI need a token to write.

**Tests.** `TestOnlyPermittedUsersWriteWithoutAToken`, `TestProxyDoesNotLendItsUserToAClient` and `TestUserTokenReplacesAnUnknownOwner` fail without the check.
`TestEndedConnectionHasNoPeerUser` fails without the check of the accepted socket. The builds for macOS and Windows were only compiled.

| Unchanged | Verdict |
|---|---|
| The API is plain HTTP | TLS would be a new feature. Off loopback a token is required, and a proxy adds TLS. |
| `/v1/relay` needs no token in a public network | No fault: it forwards only reads that any peer may send by UDP, within [a share per host](h26-one-host-exhausts-relay.md). |
