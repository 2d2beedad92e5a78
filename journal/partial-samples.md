# Partial samples

[spec/partial-samples.md](../spec/partial-samples.md) has the rules. This entry has their reasons.

## The problem

In an outage of the third release, 4 of 20 workers with longer leases filled every partial sample, and full-sized samples came from one shard of four.
Each took about 2.6 s. Reading found five causes:

| Cause | Test | Result before the change |
|---|---|---|
| `Sampler.Draw` replaced expired records, in a census, under a filter and after a resumption too | `TestLongLeasesDoNotFillPartialSamples`, `...ResumedSamples` | 10 of 10 had long leases where 2 should remain |
| It drew the whole count from the listed shards | `TestPartialSampleShrinksWithItsCoverage` | 40 of 40 from a quarter of the topic |
| Coordinators dropped a report after 8 s | `TestManifestKeepsAStalledShard` | fails with the old limit as a mutant |
| All manifests without a usable shard had one rating, so a liar's newest won | `TestNarrowManifestOfALiarLosesAgainstOlderShards` | fails without the recency as a mutant |
| Every lookup ran its own search | `TestKnownStallCostsNoMoreRoundTripsThanACompleteLookup` | 2.4 to 3.2 s for a refusal and a partial sample, in virtual time |

Two more appeared while writing the tests. A seeker sent its best offer's timestamp to the members, which then withheld every partial manifest if that
offer was fresh, so a liar's narrow manifest suppressed the better ones. And members accept a report of any age, so a liar could pair one full shard with
reports from the time when the topic was empty, and claim full coverage. Shards older than the longest lease therefore count as missing.

## The draw

Attackers per sample over 10,000 seeds (`TestAttackersStayWithinTheStatedBound`). The column for the old draw is calculated.

| Attack | Count | Old draw | Now | Stated bound | Complete sample |
|---|---|---|---|---|---|
| 4 of 20 have the longest lease | 4 | 4 | 0.808 | 0.8 | 0.8 |
| 20% have it, 16 shards | 50 | 50 | 10.03 | 10 | 10 |
| 20% ground into the one listed shard of 4 | 50 | 25 | 6.25 | 6.25 | 10 |
| 3,000 keys in the one listed shard of 256 | 50 | 48.1 | 0.188 | 0.188 | 4.55 |

| Option | Verdict |
|---|---|
| Round `φ × count` up | One of 256 shards gets 1 draw instead of 0.195: five times the bound. Rounding down returns nothing. Random rounding is exact. |
| Replace the lapses of fresh shards | Replacements come from the whole permutation, so the chance depends on the lapse rate and no formula states it. Replacing nothing costs the few leases that end within a snapshot's age. |
| Draw as usual, and redraw without replacement after a suspicious lapse | In a census the two draws use different sequences, and the choice between them depends on the seed. One rule that keeps the position is simpler, and leaves complete draws unchanged. |
| Keep a bound with incomplete shards, by adding their counts to a population that only the complete ones estimate | Sound, but a topic with three quarters of its shards in a gap would get 57% of its count, and one with all of them nothing. The result says that it is unbounded instead. |
| Judge leases at the snapshot's time | Uniform and full-sized, but it returns expired leases. |

The rule for stale reports needs no version gate. Voters of the third release never checked a report's age; only their own pool dropped it.

Old reports need old headers and descriptors, which a new root cohort can lack, and one unverifiable report fails the whole proposal. The first fallback let the odd
*ranks* omit stale reports. It got one certificate in 19 s, because each backup was still busy with its own failed turn. The odd *slots* now omit them.

## Speed

| Option | Verdict |
|---|---|
| Reuse a partial pin for one slot only | Helps no seeker whose lookups are over 1.5 s apart. |
| Keep searching in the background for 30 s after the last lookup | Never waits, but a seeker with one lookup makes about ten searches during an outage. |
| Wait for the first offers of a shared background search | Chosen. A seeker makes no more searches than before, and at most one per 2.5 s. |

One run of real processes: 160 peers, four cohorts of 19, 10% liars, default timers, 40% killed for good at 30 s, each partial seeker asking every 10 s.
It shared three cores with tests, on loopback, with 0.1% steal time. The checker found no violation in 10,964 lookups.

| Seconds | Partial sample of the split topic: p50; p95 | Size | Coverage | Bounded | Refusal: p95 |
|---|---|---|---|---|---|
| 0 to 30, complete | 5; 24 ms | 100% | 1 | all | |
| 30 to 60 | 20; 2,504 ms | 100% | 1 | all | 2,502 ms |
| 60 to 240 | 3; 8 to 22 ms | 100% | 1 | all | 19 to 21 ms |
| 270 to 360 | 6 to 8; 34 to 45 ms | 50 to 65% | 1 | none | 23 to 28 ms |

All providers had registered together, so no lease ended before 260 s. The late samples are probably small because the cohorts are redrawn in turn, and the last frozen shards have lapsed.

**A seeker's first lookup in a stall still took 2.5 s** ([the review](partial-samples-review.md) changed these rules). It has to wait for random members, of which many are dead, because liars can answer faster than honest ones.
No server's word can replace that wait, and neither can a fresh manifest with stale shards, which a lying coordinator can certify. A statement of the authorities
that a cohort has stalled would.

## The empty listing

A partial listing once returned 0 of 8 providers and no cursor under heavy load. That run left no trace of its cause. Two paths give exactly this result: a manifest from which
every slow shard had been dropped, and a last page whose unavailable shard used up the timeout of the others. Both are closed, and `TestFailedLastPageHasACursor` covers the second.
