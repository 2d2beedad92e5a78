# First lookups, probes and bulk reads

## Problem

First-time seekers had a p99 of 919 ms in `regions.json` (target: 430) and 689 ms in `clock-skew.json` (target: 500).
A watch or a download of 30,000 providers took 2 s on loopback.

## Method

Real scenarios collapsed on the few free cores of a shared machine, so we traced every call of every lookup in virtual time:
real seekers, read servers, transport and liars, four authorities, 160 seats, rotation, churn and each scenario's links, but scripted
certificates instead of rounds. That harness was a throwaway. Each figure below is one run of 2,000 to 5,000 lookups, without CPU time.
Two runs of the same code differed by up to 15 ms in the p99.

## What the slowest lookups did

| Trace | Cause |
|---|---|
| 210 ms for the header, while a signed time had arrived after 30 ms | The header came from a random authority. |
| 470 ms for the header | After a forged or lost reply, the second request had neither token nor padding, and took two long round trips. A lost one was hedged only after 367 ms. |
| Every lookup of one seeker in a hundred took 150 ms | Its first 16 probes found nobody in its own region. The next region then defined "near", and probing stopped for good. |
| A snapshot request to Asia, although a probe had just been answered in 20 ms | An unmeasured server was assumed to have the mean round trip. Near peers answer first, so the early mean is theirs. |

## Changes

p99 in ms.

| Step | Regions: first | hot | smaller topics | Clock skew: first | 16 cohorts, 200 topics, 40 s apart |
|---|---|---|---|---|---|
| Before | 370 | 148 | 147 | 628 | 164 |
| Header from the first authority to answer; probe waves; a region is "near" only after a whole referral; one near server asked for referrals instead of two | 352 | 95 | 139 | 459 | 159 |
| Unmeasured servers rank 15 ms behind the mean; the second header request is padded | 271 | 94 | 133 | 471 | 153 |
| Probes after every pin that leaves too few near servers, but none behind a queue | 272 | 97 | 141 | 444 | 167 |

The changes of one row were not measured separately. The median first lookup fell from 217 to 121 ms. With 80 ms on every link it stayed
at 290 ms: the 45 ms wait for a near authority replaces that for a near server.

With 200 topics, most lookups meet a cohort for the first time. Waves of four probes per missing server and the single request for referrals
cut such a seeker's datagrams from 41 to 35 per lookup, and its bytes from 17.0 to 14.8 kB. The median of the smaller topics in `regions.json`
rose from 52 to 66 ms; we did not find out why. A returning seeker of a hot topic of 20,000 sends 3.2 datagrams and receives 27, nearly all of
them records and proofs. An idle seeker has no timer.

### Probes amplified an overload

In a CPU-bound run of `growth.json`, 400 lookups per second sent up to 11,000 probes: every server looked distant, so every
lookup searched for nearer ones. We considered a token bucket for probes, but one that suits a seeker with many topics does not bind one that
asks every 40 s. Seekers now skip probing while the replies of known servers are late. With handlers delayed by 150 ms on average, probes per lookup fell from
3.8 to 0.6 on the hot topic and from 14.7 to 3.9 on the others, and the p99 did not rise.

## Bulk reads

| Change | Evidence |
|---|---|
| Signatures are checked on all cores | They were nearly all of the client's CPU profile. Not timed by itself. |
| A download uses all base replicas, not 24 referred ones | A busy server sends one host about 270 kB at once, and the topic has 8 MB. Median wait in virtual time: 570 to 34 ms. |
| Whole shards come from random members | All 16 shards went to the best member, were refused, and moved to the next one together. 340 to 4 ms in virtual time, for a node that holds the descriptors. |
| The CLI writes each result once | The table writer made a system call for each cell and line break. Not timed by itself. |

Over home links in three regions with liars, a download still takes about 5 s and a listing about 8 s in virtual time. The spreading gained nothing there.

## What failed

- Giving each concurrent shard download another first holder made the median worse, 1,020 ms instead of 570. Collisions were not the
  problem; the referral's total capacity was.
- gnark-crypto's pairing looked 10 to 20% faster than blst's in consecutive benchmarks on a busy machine. Interleaved, both took 1.03 ms at best and 1.49 ms in the median.

## Why a lookup's CPU time did not fall

A seeker's profile in a small `compare-saturation.json`: the certificate 40%, record signatures 25%, garbage collection 9%, allocation 5%, system calls 3%, and
sampling, Merkle proofs and CBOR 2% each. Half of the allocated bytes belong to the Ed25519 library's batch verification. In the peers' profile, certificate checks take
43%, mostly for rounds and manifests; with 48 seats, the read handlers took 5%. We estimated 3% of a seeker's time for trimming our own allocations and 1% of the total for
omitting the token reply to each load report, and built neither. A quarter of Kademlia's CPU time needs the cheaper cryptography that [read-path.md](read-path.md) rejects.
