# Libraries

The timings are from a survey made before this code, on one core of a shared machine. We did not repeat
it. Transport, storage and consensus have their own entries.

| Job | Chosen | Alternatives | Reason |
|---|---|---|---|
| Ed25519 verification | curve25519-voi: 50 signatures in 1.1 to 1.7 ms | ed25519consensus: 1.5 to 2.2 ms; crypto/ed25519: 85 µs each, no batches | A sample is one batch, and ZIP-215 makes batch and single results agree. Signing uses the standard library. |
| BLS12-381 | blst: 1.1 to 1.7 ms per verification | gnark-crypto: 0.9 to 1.5 ms; circl: 2.3 to 3.9 ms | Seats sign on request over the network, so signing must take constant time, which we had not established for gnark-crypto. The price is cgo: building needs a C compiler. |
| Messages | fxamacker/cbor | Protocol Buffers | Deterministic encoding for signed values, and no code generator. |
| Records | x/crypto/cryptobyte | CBOR | Fixed offsets let a record stay one byte slice, and let any language parse the signed bytes. |

Two things differed from what we assumed:

- blst's Go `Verify` functions start goroutines for each call. We use its pairing context directly, which
  also batches certificates of different cohorts.
- The CBOR decoder limits the length of each array, but not the memory of its elements. See `codec.Decode`.

The Merkle trie is our own, because it needs rank proofs, persistent versions and an index of lease times.
A trie's shape depends only on its keys, so members that merge the same records in any order get the same
root; a balanced tree would need an agreed order of insertions.
