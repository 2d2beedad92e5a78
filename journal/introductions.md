# First lookups without loading the authorities

## Problem

A new seeker asked all four authorities for the time, and the nearest for a header of 6 kB. In `cold-start`, the headers filled the authorities' uplinks of
10 Mbit/s, and 20 to 24% of the first lookups were complete. In five regions, a seeker without a local authority waited for two distant
exchanges in a row, and then probed 24 random servers. The p99 was 675 ms, against a physical limit of 243.

## Decision

Every authority answers one request with its signed time, the topic's generation and 16 servers, in 280 bytes. The header comes with the first
snapshot. [The specification](../spec/first-lookups.md) has the rules. The clock's rules did not change: it only sends its first request through another method.

`cold-start` with a measured interval of 36 s, which covers the crowd. Three alternating runs on 32 quiet cores; the CPUs waited 0.5 to 11 s for their host.
The second column has a few other changes to the read path too. A temporary log line measured the authorities' egress in windows of 2 s.

| | cdaa3aa | With introductions |
|---|---|---|
| First lookups complete, % | 23.8, 20.1, 22.5 | 100, 100, 100 |
| Their p99, ms | infinite | 197, 213, 201 |
| p99 of returning seekers, ms | 281, 284, 284 | 255, 257, 257 |
| Busiest authority during the crowd, Mbit/s | 10.1, 10.1, 10.2 | 3.6, 3.6, 3.5 |
| Cores of all authorities | 1.41, 1.51, 1.38 | 0.55, 0.53, 0.49 |

Signing times in batches would save at most 0.15 cores of those, and cost a Merkle path in every response. We did not build it.
On both commits, the descriptors of the first header fill the uplinks for some seconds during the setup. A crowd at such a moment is not measured.

`five-regions`, scaled down to 300 real peers on three cores, with two cohorts of 60 seats and 1,500 first lookups. All were complete. The second column includes the later
changes to the choice of servers. The full scenario has not been run with introductions.

| p50 / p99 of first lookups in ms, one run each | cdaa3aa | With introductions |
|---|---|---|
| Steal time below 0.1% | 311 / 649 | 224 / 343 |
| Steal time of 3 to 4%, on a busy machine | 364 / 724 | 235 / 543 |

In the busy run, stalls caused most of the slowest lookups. Several in the region without an authority also waited 130 ms or more for probes after their pin.
Its round trips of 57 ms probably exceeded the 65 ms that count as near; we did not confirm that.

## Round trips

The milliseconds at which the seeker sent datagrams, from a tap in the emulator: five regions without loss or jitter, 16 cohorts, a split topic, 50 providers.
"Before" is the same commit without introductions.

| Seeker | | Authorities | Header | Probes | Pin | Fetch | Done |
|---|---|---|---|---|---|---|---|
| With a local authority; the second is 106 ms away | before | 0 | 31 | 62 | 93 | 124 | 155 |
| | after | 0 | | 31 | 62 | 106 | 137 |
| Without one; the first two are 136 and 176 ms away | before | 0 | 45, hedged at 228 | 331 | 362 | 403 | 434 |
| | after | 0 | | 136 | 136 | 176 | 207 |

Both seekers now take the second authority's round trip plus one regional one, which is the limit while ranks wait for the clock. Neither waits for a token or a descriptor: an introduction is under
three times its request, a probe's answer carries a token, and a pin without one is padded. Where regions are larger or authorities closer together, probe and pin outlast the second authority.

## Gain of each part

`go test -tags long -run TailOfFirstLookups ./internal/node/read/seeker -v -first.seekers 3000`: virtual time, so computing is free. It has home links, 0.2% loss, the
default mix of liars, 160 seats, and 16 shards on replicas. One run each. With the choice of servers of cdaa3aa, this model gave 624 ms where real processes gave 643 to 675.

| Links | Variant | p50 | p90 | p99 | kB at the seeker |
|---|---|---|---|---|---|
| Five regions | header from an authority (`-first.legacy`) | 305 | 466 | 568 | 48 |
| | introductions with 16 random servers | 251 | 431 | 601 | 49 |
| | **with the authority's round trips** | **213** | **261** | **352** | 45 |
| | but the pin always waits for a probe | 214 | 270 | 376 | 40 |
| | but the pin never waits | 200 | 252 | 373 | 63 |
| Five regions, unsplit topic | header from an authority; introductions | 292; 200 | 458; 244 | 548; 315 | 33; 36 |
| Five regions, all liars pose as near and withhold records | the same | 317; 215 | 484; 295 | 701; 399 | 47; 48 |
| Those of `regions` | the same | 112; 111 | 172; 172 | 231; 203 | 40; 37 |
| 80 ms everywhere | the same | 288; 242 | 289; 243 | 394; 348 | 55; 58 |
| | but the pin always waits for a probe | 368 | 448 | 475 | 38 |

The p99 of two equal runs differs by up to 20 ms. With 16 cohorts it was 350 ms, and with the authorities in four other regions 357.
Only the 242, 243 and 348 ms at 80 ms, of 2,000 seekers, include the fix of the third mistake below.

Moving the header alone gains nothing in the p99; the authority's round trips do. Of 16 random servers, none is near and honest for 6% of the seekers in five regions, and the seeker cannot tell which
ones to probe. Sampling by ranges of round trips gives each region three, and the triangle inequality puts them first.

An authority's allowance for sources without a token is 30% of its uplink, and the crowd needs 34%. Introductions therefore count half. In the transport's test, that nearly
doubles the requests that are served without a token. We did not run `cold-start` without it.

## The first design

An earlier attempt asked one random authority. It returned 20 peers and the times of f+1 authorities, which signed one Merkle root per batch of nonces. That needed only 1.8 Mbit/s,
and also completed `cold-start`, with a p99 of 387 and 391 ms. But a single exchange cannot find the nearest authority, and it waits for a cosigner.

| p99 in ms, of first lookups and of all; one run each | Before | One authority |
|---|---|---|
| `compare-wan` | 343, 308 | 445, 407 |
| `regions` | 296, 189 | 593, 432 |
| `clock-skew`, with a lying authority | 415, 391 | 2,975, 2,100 |

[Overlapping the wait](time-proof-overlap.md) could not repair that, so it was dropped.

| Other option | Verdict |
|---|---|
| A separate request for the header | built in the first design: five round trips |
| Peers collect batches of nonces | not built: collectors can lie or leave |
| Members' signatures for every new seeker | not built: a descriptor and 81 calls per first lookup |
| Trust one authority if the local clock agrees | rejected: a lying authority would confirm a slow clock |
| Require the authority's latest generation | rejected on paper: honest servers hear of a header later than the authorities, and of other cohorts' headers much later |

## Mistakes

- The first design accepted any genuine header from an introduced peer, so a liar could conceal the end of a cohort. Introductions name the generation.
- The seeker first kept only the introductions that had arrived with its pin. A lying nearest authority then named every server that the fetch knew, and the
  lookup needed the descriptor. It now adds them again once the clock is verified.
- A liar's header with a false snapshot ended the first search and cancelled the other request in flight. At 80 ms on every link, the p90 was 322 ms instead of 243.
- The generation did not show who had signed a header. With a quorum of superseded keys, any introduced peer got a complete result from its own cohort; before, the
  first header came from an authority. Introductions now name the chain of replacements. Its length would not do, because those keys can sign another chain.
- That check read only the newest header of a response, before its verification, and the cache skips a proof whose chain it lacks. An unsigned proof that named the right chain thus admitted
  a superseded header behind it, and the lookup was complete. A skipped header now ends a first response (`TestUnverifiableProofDoesNotAdmitTheHeaderOfSupersededAuthorities`).
- Only the introduced topic's lookup confirmed the generation. A concurrent lookup of another topic, and a watch after a canceled lookup, accepted an ended cohort.
- Six probes were enough only if the authority's round trips ranked the servers. Where they all tied, as they do until it has measured them, about 14% of the seekers found no near server
  and took 205 to 385 ms instead of 120. Those seekers now probe the other servers, and then a second sample.
- With a local authority defined as one within 45 ms, two of five regions raced three pins for no gain.

## What is left

- A seeker with bootstrap peers, or one that calls `WaitReady` first, still takes a header from an authority. So does every peer that joins.
- A split topic's introductions name only its base replicas, even while load has started more.
- A lost datagram of either of the two nearest authorities makes the clock wait for the third. That affects 0.8% of the seekers at 0.2% loss.
- The other slow lookups hedge a fetch or a pin after a liar has withheld it.
