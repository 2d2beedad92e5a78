# H2: a change of the authorities applied although its successor could not vote

**Found by** a model tester. With one authority down, blocks stopped after adding one whose consensus port was blocked, or after replacing one by
new keys at its own address. `authority add` also approved addresses that `init` rejects.

**Cause.** The probe before a vote counted any UDP response from the address.

**Fix.** The probe also requires a consensus connection, or CometBFT's handshake with the authority's consensus key. Under version 3 its UDP call is one
that only this release answers. The command and the running authority both apply the address checks of `init` to a successor.

**Cost.** A new authority must accept connections on its consensus port. Dialing out is no longer enough.

**Test.** `TestSuccessorMustAnswerWithItsConsensusKey`. All three reproductions pass.
