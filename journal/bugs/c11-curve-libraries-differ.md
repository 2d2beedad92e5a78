# C11: blst and gnark-crypto decoded differently

- **Found by** a model tester: 3 of 8,196 decodings differed, although later checks rejected them.
- **Cause.** gnark-crypto accepts the two points of order 3, and the libraries treat identities in a pairing differently.
- **Fix.** Both reject those points, and a pairing with an identity.
- **Cost.** A few comparisons per pairing; not timed.
- **Tests.** `FuzzDecodingMatchesBlst` and `TestPairingWithAnIdentityFailsAsInBlst` in `gocurve`. The tester's script now finds 0 of 8,196.
