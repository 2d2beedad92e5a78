# Threshold Schnorr certificates: not shipped

A Schnorr certificate verifies in 40 µs instead of 1,100. An emulation without key generation or aborts had saved 2.87 of 6.74 ms per lookup.
`go run ./bench/schnorr` adds both. It times each scheme's curve operations, and simulates 200 epochs of 200 rounds with 160 seats, 32 liars
and three regions. Coordinators are honest, nothing is lost, and datagrams are free, all of which favors Schnorr.

A FROST session fixes its 107 signers in advance, so one silent signer spoils it. The simulation uses ROAST's remedy: a new session starts whenever 107 members are idle.

| CPU time of a member, one run on a quiet machine | |
|---|---|
| BLS: one vote and one certificate check | 1.48 ms |
| FROST2 share: the signer sums 214 nonces itself | 1.11 ms |
| FROST3 share: the coordinator sends the two sums | 0.07 ms |
| Key generation without complaints | 98 ms per epoch, and 548 kB of commitments to download |

| Liars | Coordinators remember aborts | Round p50, p99 | Rounds over 1.5 s | FROST2, FROST3 per member and slot |
|---|---|---|---|---|
| sign | | 0.20, 0.20 s | 0 | 1.28, 0.58 ms |
| abort one session per round | either | 0.29, 0.35 s | 0 | 2.02, 0.62 ms |
| abort every session | no | 3.3, 5.0 s | 100% | 22.4, 1.87 ms |
| abort every session | yes | 0.20, 4.0 s | 6.1% | 2.71, 0.66 ms |

## Why not

- **The scheme that gains lacks the proof.** Quorum intersection needs a certificate to show that 107 − c honest members signed when c lie, for c below the
  threshold. Ordinary unforgeability shows only one. Bellare and others (CRYPTO 2022) prove the stronger TS-SUF-2 for FROST2, with a trusted dealer.
  We read its introduction and a later paper's summary of it, not the proof. We found no such result for FROST3, or with distributed key generation.
- **The scheme with the proof costs members more** once liars abort. Its requests also carry 6.8 kB of nonces to each signer: 730 kB per session, or 1.2 s of a coordinator's budget.
  Seekers would still gain their millisecond.
- **The slow rounds come first.** With remembered aborts, they are each coordinator's first round, directly after a handover, when the predecessor's snapshots turn stale.
  And a coordinator cannot tell an abort from a lost datagram, so it can exclude only 21 honest members by mistake.
- Every split would wait for a key generation, and two flags would need two sessions.

A Schnorr multisignature with a signer bitmap needs no key generation and names its 107 signers. It has the same aborts, so it would only be an optional second
certificate for seekers, after the BLS round. We estimate 4% of the full load's CPU time for one more round per slot, and did not build it.
