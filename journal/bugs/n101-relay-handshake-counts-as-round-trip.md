# N101: a distant HTTPS relay refused lookups with `clock`

Suspected from a simulation, and reproduced by a developer on real processes. `cohortnet sample --relay https://...` failed in 1 of 4 runs
with round trips of 600 ms, and in 4 of 4 with 900 ms.

**Cause.** The TCP and TLS handshakes counted towards a timestamp's round trip and its timeout, so the first measurement failed.

**Fix.** Both start when the call has its first connection. The nonce is not sent earlier. All 8 runs pass, in 3.4 s and 4.9 s.

**Cost.** None. With round trips near 1 s, a first lookup needs almost all of its default timeout of 5 s.

**Test.** `TestRoundTripExcludesOnlyTheFirstHandshakeWithARelay` fails without the fix.
