# Pairings without cgo

The Go API needed a C compiler, because blst was its only BLS12-381 implementation. That ruled out
`CGO_ENABLED=0` builds and plain cross-compilation.

| Option | Finding |
|---|---|
| CIRCL alone | The first choice, since it was already a dependency and runs in constant time. Its only point decoder always checks the subgroup, and a first lookup decodes up to 53 keys that the directory has already checked. Not built. |
| gnark-crypto alone | It can skip that check, but makes no constant-time promise for scalar multiplication, and a member signs on request. Not built. |
| gnark-crypto for public values, CIRCL for the secret key | Chosen for builds without cgo. |
| Dropping blst | It would leave one implementation, but seats would sign through the slowest of the three. |

Both backends expose the same point operations, so aggregation, batching and bisection exist once. Tests
compare every operation with blst, including malformed encodings, and check certificates against CIRCL's pairing.

blst hashes the key-generation salt before its first use and CIRCL does not, so the pure Go backend passes the
hashed salt. Stored seat keys therefore give the same public key in both builds.
