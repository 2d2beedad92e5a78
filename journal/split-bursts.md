# Bursts of splits, merges, and the largest handover

So far no run had more than [one split per header](where-the-time-goes-lists.md#four-times-the-topic). The target registers 250,000 providers on one topic, and 50,000 on others, within 420 s.

## The directory keeps up

`TestDirectoryKeepsUpWithTheTargetsRegistration` runs the ledger alone, at full size.

| Time, s | 5 | 16 | 196 | 204 | 217 | 311 | 422 | 684 |
|---|---|---|---|---|---|---|---|---|
| Shards | 4 | 16 | 19 | 31 | 64 | 64 | 64 | 64 |
| Cohorts | 16 | 16 | 20 | 23 | 26 | 37 | 46 | 67 |

No cohort exceeded 110% of its capacity, or 9,066 records. At most 620 claims were deferred at once, and a ticket waited for up to 24 s. The registration ends with 46 nearly full cohorts, and each later rotation adds
one to three. Fifteen of them root unsplit topics. Four other topics split too, the smallest at 1,670 providers, to relieve its cohort.

## Readers

**Real processes,** at 1/200 of the providers and capacity and twice the speed: 1,420 peers, cohorts of 13, 10% liars, five regions, 70 lookups/s, and stubs for BLS and record signatures. In 240 s, 17 headers made up to eight splits each,
and raised the cohorts from 16 to 41. **Every lookup was complete,** and the checker found no violation. When 95% of the providers then withdrew within 5 s, 169 lookups were refused in 20 s. The four cores were saturated
then, partly by a compiler, so that is no result. No shard merged, because the tickets stay valid.

**`growth-full` in virtual time** (`TestMeasureGrowthAndDecline`) has all 30,000 records, 1/32 of the peers and lookups, and scripted cohorts. All 37,200 lookups of the first 400 s were complete: through both splits,
a rotation, the withdrawal of four fifths, and a merge to four shards.

**Growth by 750 providers per second** under the same load (`-growth.rate 750`) splits twice within 13 s. It first collapsed for 45 s, with replicas that stayed over a minute old. Once members sent recent records whole after a split,
and only loaded shared servers followed split topics, 1 of the 13,020 lookups of its first 140 s was refused.

**Manifests** of 64, 130 and 256 shards were never stale in 2,080 slots each, through handovers and with 20% silent liars (`TestLargeManifestsAreRarelyStale`). That model has no splits.

### Not fixed: a busy topic's merge to one shard

It ends both runs. In the first, 5 of 360 first lookups were refused in the remaining 20 s. The second lasted 20 s longer, **and in those 24% of the returning and 55% of the first lookups were refused.** The five members were saturated, and the topic's
new replicas did not become ready. It takes the equivalent of 3,000 lookups/s on a topic that has shrunk to 1,000 providers. These runs have no shared servers, which would take that load in a real network.

A topic that had always had 1,000 records merged without a refusal. It had 18 replicas instead of 71, so the retiring replicas may be what saturates the members. We first guessed that they release their seekers too early, because they have
no successors to refer to. Keeping those seekers raised the worst p99 of the smaller case from 232 to 576 ms, so we dropped that without trying it on the larger one.

## The largest state

A cohort can hold four times its capacity in long leases, which is 6.3 MB. An urgent header left [too little time](directory-review.md#measured-and-not-changed) for that. It now has the lead of a rotation if it hands over
more than 2.5 times the capacity. A longer lead could make the next rotation late, so in that case the ledger sends no urgent header, and the rotation relieves the cohort. The target's registration stays below that size.

Even 10 s sufficed only just, and `TestLargestAdmittedStateArrivesWithinItsLead` failed at random. Listings fail if the successor takes over about 18.3 s after the header. The old members need 12 s for the transfer at their full budget.

| Ten seats; three runs each | Takeover, s after the header |
|---|---|
| Before | 17.6 to 17.9 |
| The prefetch starts at once. Its random delay had added to that of the descriptor, so seats started up to 7.4 s late | 15.1 to 16.6 |
| And the import ends the prefetch, which had asked for the same pages at the same time | 15.0 to 15.2 |
