# Review of the sampling options, the fetch queue, shared watches and the JavaScript package

The code was read against [spec/sampling.md](../spec/sampling.md), and each suspected fault got a test that failed before its fix. No wrong answer was found.

## Sampling

| Fault | Effect | Fix |
|---|---|---|
| A failed fetch of tag ranks was final. | A resumed sample of rare matches had to read the topic, so its caller would start again with new ranks. The deferred fetch follows the first ranks, so servers can fail it after seeing them. | A resumed sample repeats the fetch if that costs less than the remaining records, and keeps the earlier proofs. |
| The deferred fetch discarded all records. | A partial result had no provider although some had arrived. | Only the records that the ranks exclude are dropped. |

These held on reading:

- **`undecided`.** `minCounts` holds only records that the complete draw selects, and `maxCounts` plus the missing records bounds all that it could. An uncertain record only adds a slot,
  so no record's slot is earlier than in the complete draw. That also covers reserves, and missing records under weights.
- **`rare_matches`.** It is judged only after a round without failures, so withheld records cannot cause it. Withheld tag ranks can, where the lookup would otherwise time out. Resuming now recovers from that.
- **Sparse rank lists** expand to at most 2 kB each, and are verified as bitmaps against the tag root.
- **Proofs** replay the rules, and compare providers and reserves separately. Keys are 128-bit products, and `reserve_count` is checked against the limit minus `count`.
- **Slot reuse** in a feed is a removal, which precedes every addition, also while the source is stale.

## The fetch queue

The queue exempted fetches below 32,000 bytes. The estimate for 50 of 250,000 providers is 33,000 to 41,000, so the main lookup was not exempt.

| Fault on an idle link | Fix |
|---|---|
| A default sample of a large topic waited for other fetches, or behind a low estimate. | The threshold is 48,000 bytes. |
| A filtered sample waited for the whole of a sample of 10,000. | A fetch ignores those of eight times its length. |
| Two slow senders lowered the rate, and with it the window, at once. | The queue keeps a maximum that decays by 1/16 per fetch. |
| Fetches from silent servers held the window for 1.5 s. | One leaves when a later one of similar length has finished in half its time. |
| One topic's silent servers got all other topics refused. | The first small fetch of each of 32 topics starts at once. |
| A timeout in the queue was reported as `unavailable`, which changes how a stall's snapshot is chosen. | It is `overloaded`. |

`TestMeasureFetchQueue` runs in virtual time with four regions. An ordinary lookup has the estimated length of 50 of 250,000. Cells give the range over runs: one or six without the queue, four before, and three or five after.

| Load | Mbit/s | Figure | No queue | Before | After |
|---|---|---|---|---|---|
| 200 ordinary lookups/s | 1,000 | p99, ms | 47 | 47 to 57 | 52 to 76 |
| the same, 20% withhold | 1,000 | p99, ms | 161 | 46 to 190 | 106 to 151 |
| 150 ordinary at once | 1,000 | p99, ms | 347 to 496 | 296 to 363 | 322 to 457 |
| 20 ordinary beside a sample of 4,000 | 100 | slowest, ms | 22 | 408 to 638 | 22 to 25 |
| 150 × 500 at once | 100 | p99, s | 1.8 to 2.6 | 1.5 to 1.9; once 9 failed | 1.5 to 1.7 |
| 150 × 500 at once | 10 | complete | 11 | 50 to 52 | 52 to 57 |
| 150 ordinary at once | 2 | complete | 2 | 26 to 34 | 18 to 37 |

The cost that [link-sharing.md](link-sharing.md) reports on 100 Mbit/s did not appear with a seeker that had made three lookups, so the window's growth is unchanged. The tail varies:
three runs with an earlier form of the second rule had a p99 of 1.8 to 3.5 s. Hedges run inside a fetch, and never queue.

The last row is the price of the exemption: 32 samples at once nearly fill 2 Mbit/s for the timeout. With 16 exempt, 28 to 31 completed.
32 stays, because it protects healthy seekers from a wrong estimate, and the row is an overload either way.

## The relay

Another origin can read only the relay's and Delegated Routing's responses, and the relay forwards no write. But a write on the read path was billed to the reserve for bridged renewals before it was
rejected, so a page with many visitors could exhaust that reserve. It is now rejected first. Rejecting every other method as early was wrong: `test/relay` expects malformed frames to be billed.
