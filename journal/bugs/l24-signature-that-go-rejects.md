# A returned record's signature could fail in Go's verifier

**Found by** an earlier audit. A provider could add a point of small order to its own signature. Nodes accepted it under ZIP-215,
and a client that verified the result again with `crypto/ed25519` saw an invalid signature.

**Cause.** Batch verification exists only for the cofactored equation.

**Fix.** A cohort of protocol version 3 checks each new record singly, with the cofactorless equation. That implies validity under ZIP-215, so
seekers keep their batches. The rule follows the cohort's own header, because members that disagree about a batch would close its lane.
Records of earlier cohorts are imported unchanged, and last one lease at most.

**Cost.** A member spends 40 µs instead of 22 µs per record (batches of 64, one core, median of three runs). At 500 writes/s that is 1% of a core.

**Tests.** `TestCohortSavesOnlySignaturesThatEveryVerifierAccepts` fails without the fix. `TestCohortOfVersion2AcceptsSignaturesUnderZIP215` covers mixed releases.
