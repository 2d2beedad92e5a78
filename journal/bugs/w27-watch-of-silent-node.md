# W27 and A8: a watch trusted a paused or starved node

**Found by** model testers, and as a lead by an audit. `watch --api` stayed synchronized and exited with 0 while its node was paused.
On a node without spare CPU time, a record stayed up to 12 s after its expiry.

**Cause.** The client printed what it received, so a silent node looked like a topic without changes. Within the node, expirations waited
behind the other events of a snapshot.

**Fix.** The client uses the node's stream as the source of its own feed. It asks the node to confirm each snapshot with its time and
`fresh_until`, estimates the node's clock from the least delayed confirmation, and so reports `stale` and expirations by itself.
Confirmations that were buffered during a pause are recognized as old. Removals precede all other events. After 35 s of silence the command fails.

**Two faults of the first fix,** found by a model tester. Over a slow link the first confirmation arrived behind all records, so the estimated
clock was that much too slow; `added` and `updated` now carry the time too. With a node of an earlier release, the client held back the node's
removals while stale; a feed now delivers every removal that it knows. Both are cases of `TestClientWatch`.

**Limits.** A node of an earlier release sends no confirmations, so its silence shows only after 17 s, and the issue times of its records
are the only bound on its clock. A node that gets no CPU time cannot tell a plain HTTP client anything; that client can request
the confirmations too.

**Format.** The request header `Cohortnet-Confirm-Snapshots` is new. Without it, the stream has the same fields as before.

**Tests.** `TestClientWatch` and `TestExpirationsPrecedeTheBacklogOfASlowReceiver` fail without the fix.
`TestStreamConfirmsEachSnapshotOnRequest` covers the server.

**Reproduction.** `cli-unresponsive-node.mjs`: `added, synchronized` and exit code 0 before; `stale`, `removed` and exit code 1 after.
A8 has no script, and was not repeated under CPU starvation.

**Cost.** One confirmation per snapshot on the command's stream.
