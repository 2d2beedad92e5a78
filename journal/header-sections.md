# Headers in sections

## Problem

A header lists every cohort, and a new one appears every 19 s. Every seat got each one whole, so an authority's egress grew with the square of the cohort count.
A seeker downloaded one at its first lookup and after each rotation of its topic, to read one entry. A seat also rewrote up to 128 whole headers to disk after each.
[spec/headers.md](../spec/headers.md) has the result.

## What a seeker may lack

The first design proved, per topic, its range, its cohort, and its splits or their absence. Listing what lookups read of a header showed two faults.

- `checkLifetimes` asks whether each *shard's* cohort has ended. With only the root cohort's section, that check would have passed for all of them without a sign.
- A seeker must route a new topic before it has that topic's proof. It would have needed one more round trip per topic.

| Option | Proof at 72 cohorts | Fault |
|---|---|---|
| Range, cohort and topic sections only | about 1.2 kB, calculated, without replica lists | both of the above |
| Also the section of every shard's cohort | about 12 kB, calculated | hardly less than the header |
| **Every cohort's schedule in the core, and one section with all ranges and split topics** | 2.9 kB at first, with 1.2 kB of replica lists; then 1.2 kB | grows by 1 byte per cohort, and by 6 more until the ranges are held |

The cohorts of one rotation step share a schedule, so the core has about 16. No absence proof is left, and a lookup never reads a topic's splits, so keys are a kind and an index instead
of a hash. That also makes the trie determine the order of a list and its duplicates, which keys by topic would not.

A partly filled `Header` would have needed almost no edits, but its empty `Cohorts`, `Layout` and `BannedKeys` would have read as answers. `HeaderView` has no such field. The conversion
touched about 40 lines of the lookup code. A field without a section falls into the remainder, and a test flips every field of `Header`, so the digest cannot miss a new one.

Offline proofs keep the whole header, which is fetched beside the descriptor. A third document format would have saved a third of a proof's size.

## Results

`BenchmarkHeaderUpdate`: 202 seats, five regions, a topic of 64 shards and four stripes. CPU time is the server's encoding plus the client's verification, from `perf stat` over 400 calls
with the collector off. One run each on a busy machine; its steal time was not recorded.

| kB; ms | 16 cohorts | 72 | 256 |
|---|---|---|---|
| whole header, earlier digest | 6.3; 0.29 | 17.9; 0.52 | 56.0; 1.38 |
| first proof | 2.4; 0.14 | 2.9; 0.16 | 4.3; 0.23 |
| proof after a rotation of the topic, with new replica lists | 2.3; 0.15 | 2.4; 0.16 | 2.7; 0.21 |
| proof with unchanged lists | 1.1; 0.14 | 1.2; 0.15 | 1.4; 0.25 |
| a seat's difference | 0.6; 0.19 | 1.2; 0.35 | 3.7; 1.08 |
| difference over four headers, kB only | 1.2 | 4.1 | 13.7 |
| whole header with sections | 6.3; 0.30 | 17.9; 0.63 | 56.0; 2.20 |

The last row is the price: the trie has two hashes per section. A difference also rebuilds the whole trie, because a retained one would take more memory than its header.

One authority's announcements per header, from `BenchmarkAnnouncements`, which encodes the real recipients' messages but has no replica pools and no fallbacks:

| MB | 16 cohorts | 72 | 256 |
|---|---|---|---|
| whole | 5.0 | 51.6 | 348 |
| differences | 0.6 | 4.7 | 26.1 |

That is still quadratic, with an eleventh of the constant. A new seat's latest header is up to a poll interval old, so it gets the union of the changes of 80 s. A difference from the previous
header alone would have cost most of them a round trip and the whole header. Authorities also showed each other their latest header every second, and now first ask whether it is needed.

`TestTailOfFirstLookups -first.seekers 500`, in virtual time with the mix of liars, one run each. The p99 rests on five lookups. "Before" is the same code with the earlier digest.

| Cohorts | kB per lookup, before; after | p50, ms | p90 | p99 |
|---|---|---|---|---|
| 16 | 54.7; 50.8 | 212; 206 | 266; 243 | 513; 427 |
| 72 | 52.5; 37.8 | 224; 217 | 291; 264 | 515; 554 |
| 72, again with 2,000 seekers | 56.8; 36.6 | 223; 212 | 275; 255 | 358; 331 |
| 256 | 94.3; 40.2 | 249; 215 | 363; 259 | 675; 480 |

## A seeker's memory

`TestReturningSeekersLevelOffBelowTheirMemoryBudget`: 128 cohorts, nine topics, and the heap that closing a seeker frees.

| kB after | 1 epoch | 2 | 3 |
|---|---|---|---|
| whole headers | 198 | 269 | not run |
| proofs, and no headers that only created cohorts | 177 | 200 | not run |
| + referrals packed in 7 bytes per address instead of 32 | 128 | 127 | 137 |

I had expected the headers to be most of it. The profile showed the referrals, of which a seeker of small topics collects up to 72 per cohort. My first measurement subtracted the heap before the
seekers started, and gave 2.4 MB each: the test's servers had grown meanwhile.

## Requests

| Option | Fault |
|---|---|
| New RPC kinds, or one more field | Earlier releases reject them, so a client must know the version before it has a header. Every liar and test hook that matches `pin` would miss the new kind |
| **The start of the padding** | none found: earlier releases ignore it, and send zeros |

## Earlier releases

Keeping the old digest for the activating header did not suffice.

- It had gained the replica lists, which cdaa3aa drops before it computes the digest. They now come with the next header.
- That header follows within seconds, and a response has the two latest. cdaa3aa stops at the newest, whose signatures it cannot verify. Servers now send it only the activating one.
- Its `doctor` then said `upgrade cohortnet`, but `sample` reported a malformed checkpoint. Servers now refuse its `pin` with that text.

## Superseded authorities

A header of superseded keys was accepted once a later active header showed that its cohorts had ended or were unchanged. A proof cannot show "unchanged" for a cohort whose section it lacks,
so those keys could have supplied a current cohort's seat keys. That rule now needs two whole headers, and a returning seeker gets one whole header at each change of the authorities.

## Open

[header-review.md](header-review.md) has the faults that a review found in this design.

- A watch of a topic whose root cohort a running seeker has no proof of, and a clock that falls back on members, fetch the whole header before the descriptor: one more round trip.
- A seeker of more than eight topics with stripes gets a proof with most pins.
