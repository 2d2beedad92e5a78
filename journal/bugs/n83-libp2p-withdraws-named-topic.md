# N83: the libp2p router withdrew what its application had just advertised

**Found by** a model tester. The data directory held the topic by name, from a run without the router.

**Cause.** The router keys its advertisements by topic ID, but looked a registration up by its stored spelling.

**Fix.** It looks the ID up.

**Cost.** One hash per registration and second.

**Test.** `TestRouter/RegistrationByNameIsKept` fails without the fix. `libp2p-withdraws-named-topic.mjs` failed for the tester, and passes.
