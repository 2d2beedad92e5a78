# N84: a sole libp2p `Advertise` failed with `ErrSuperseded`

**Found by** a model tester. The host gained an address while the call waited, as it does with NAT detection.

**Cause.** The router's own update replaced the call's write. So did a second call for that namespace.

**Fix.** Calls for one topic write in turn, and the router updates addresses only while none runs.

**Cost.** A new address can wait for a running call, which takes 30 s at most.

**Test.** `TestAdvertiseIsNotSupersededByTheRouter` fails without the fix. `libp2p-advertise-superseded.mjs` failed for the tester, and passes.
