# CPU time per lookup

## Problem

`compare-saturation.json` gave 3.0 times Kademlia's lookups per CPU-second, against a target of 4: of 6.5 ms, 23% had to go.
`meshwork-20k.json` with 16 cohorts and `peak-wan.json` had to pass on 32 cores. **We did not find that quarter.**

All runs are scaled down, on 8 to 20 cores of a Xeon virtual machine whose other cores were busy. The same computation took 1.1 to 1.8 times
its best time in the median. Totals of different runs are therefore not comparable, and we used counts and shares within one profile.

## What is verified

We expected redundant checks and found none. Counts from an instrumented build, `compare-saturation.json` at 301 lookups/s:

| Work | Per lookup | Roofline |
|---|---|---|
| Pairing checks, each with one hash to the curve, one subgroup check and two Miller loops | 1.11 | 1 |
| Absent signers' keys subtracted, decoded from a hint, decompressed | 9.2, 5.4, 0.04 | |
| Ed25519 batches of records, and their mean length | 1.14, 34 | 1, 50 |
| A first lookup also: header signatures in one batch, signed times | 3, 4 | 3, 2 |

The counts include lookups of the warmup that finished late: 44 seekers per second still received their first header. The first lookup's row is from the warmup.
We did not count the streams separately. A seat makes one BLS signature, 1.2 pairing checks and 6 Ed25519 checks per slot. A root member of a split topic adds
a signature, a pairing check and one batch with a Miller loop per shard cohort.

| Profile at 635a366, 400 lookups/s, 2 cohorts | Seekers | Peers |
|---|---|---|
| Certificates | 35% | 47% |
| Ed25519 checks | 29% | 8% |
| BLS signing | | 6% |
| Garbage collection and allocation | 17% | 6% |
| System calls | 4% | 5% |
| Scheduler | 3% | 5% |
| CBOR | 2% | 6% |

Nothing else exceeds 2% of a seeker. Of its garbage, 38% is the Ed25519 library's tables, which its API cannot reuse.
Go's profiler misses the runtime's monitor thread; `perf` puts it at 2% of the seekers and 6% of the peers.

| Best of 300 interleaved calls, µs | blst | gnark-crypto |
|---|---|---|
| Hash to G1 | 75 | 114 |
| Decompression of the signature | 16 | |
| Subgroup check | 50 | 53 |
| Two Miller loops | 492 | 565 |
| The same from precomputed lines, and precomputing one key's lines | not in the Go binding | 365, 179 |
| Final exponentiation | 395 | 374 |

A batch of 50 Ed25519 signatures takes 1,160 µs, of which 460 decompress points.

## Options

| Option | Its own result | Kept |
|---|---|---|
| Residue witness, below | 25% of a certificate check; 3.1, 7.5 and 4.7% of all CPU time | no |
| A short first wave of probes if three or more peers have answered and all were near | probes and load reports per first lookup on loopback, side by side: 12.4, 11.9, 13.1 before; 4.7, 6.0, 5.1 after. Not run with regions. | yes |
| One sequence per sample instead of four, one digest per record for the cache, a reused batch verifier, smaller proof buffers | memory per 50-sample, servers included: 427, 428, 427 kB before; 395, 395, 394 kB after. The CPU gain is below the noise; we estimate 2%. | yes |
| Absent signers' keys summed in one cgo call; the faster Ed25519 signer for times, check-ins and manifests | below the noise | yes |
| Precomputed Miller-loop lines | Only the generator is fixed, because the signers' key depends on the absent seats. 365 + 179 µs against 492. | no |
| Pairings in pure Go, on the guess that cgo's thread handoffs cost more than blst gains | process CPU time per check: 1.21 against 1.20 ms singly, 1.09 against 0.98 ms in bursts of 20 | no |
| `GOGC=400` in the runner | 8.54 against 8.79 ms per lookup, for 2.4 times the memory; one run, side by side | no |
| Two threads per worker instead of four | 10.66 against 8.79 ms, and 98.2% complete; the same run | no |

### Residue witness: a346893 and 54dbc06, removed in 19be914

The coordinator attached an untrusted element c of 288 bytes to each certificate. Instead of the hard part of the final exponentiation, a verifier
checked f = c^(p-x) with gnark-crypto's field operations. The group order divides p-x, so a false c proves nothing, and the verifier then did the full check.
The idea is from Novakovic and Eagen, "On Proving Pairings", which we know only from implementations that cite it.

| Best of 300 interleaved calls, three runs | µs |
|---|---|
| Certificate without a witness | 1,041, 1,048, 1,036 |
| with one | 783, 804, 775 |
| with a false one | 1,158, 1,173, 1,151 |
| Computing one | 2,894, 3,023, 2,887 |

The gain for the whole network comes from the ratio of pairing time to Miller-loop time in each profile, which is 1.84 without witnesses and was
1.34 at best with them. The runs with 3.1 and 4.7% were overloaded. For a quiet run we estimate 6.6%.

It had a cost that we had not expected. With it in each of three raced snapshots, a first lookup over a 256 kbit/s link took up to 28.6 kB instead of 18.7,
probably through a hedge. Seekers on slow links had to decline it, and offline proofs and manifest proposals had to omit it.
That is too much machinery, and cryptography of our own assembly, for a gain that would not reach the target.

### Not built

- Our own CBOR encoder and decoder, for an estimated 4%.
- Checking a manifest's certificate only when a member first serves it, for an estimated 1%.
- Reporting only a quarter of the lookups to the load estimate, for an estimated 3%. A server at its target load would have 8 samples per window.

## What failed

Three builds side by side, at 290 lookups/s with one cohort, were meant to give the total gain. On 12 cores none of them completed a lookup.
On 16 cores the warmup's backlog lasted into the measured interval, and the differences are noise:

| CPU ms per lookup (complete) | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 635a366 | 13.4 (99.6%) | 17.5 (93.7%) | 12.9 (99.7%) |
| ead9739 | 16.6 (81.2%) | 10.2 (100%) | 14.5 (99.3%) |
| ead9739 without the witness | 19.9 (75.5%) | 12.2 (98.8%) | 11.4 (100%) |

## Sixteen cohorts on one machine

We had 20 cores, so we ran 19be914 at five eighths of the peers, providers, lookups, split threshold and cohorts, with data on tmpfs. One run each; neither had a violation.

| | `meshwork-20k`, 20 s measured | `peak-wan` |
|---|---|---|
| Complete | 100% | **87.4%**: 34% at first, and 100% from 20 s |
| p99, ms | hot 224, smaller topics 570, first-time 357 | infinite |
| Cores: peers, seekers, authorities | 13.2, 2.4, 1.0 | 11.9, 6.4, 0.5 |
| Extrapolated to full scale | 26 of 32 | 30 of 32 |
| Peers: seats, with manifests | 59% | 62% |
| certificate checks | 36% | 44% |
| of which for manifests | 11% | 13% |
| replicas | 4% | 3% |
| check-ins | 3% | 1% |

`peak-wan` saturates the cores with the first lookups of its warmup, and most refusals are `incomplete`. Idle peers are not the limit in either scenario.
It is the seats, each of which checks every certificate. Only fewer or cheaper checks per slot would change that, and a member needs
most of them to know which batches are certified.
