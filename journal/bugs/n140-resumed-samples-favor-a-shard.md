# N140: after a lease has ended, the resumed samples that stay complete favor its shard

**Found by** a model tester from reading, and measured by a developer. Open.

**How it shows.** One of 12 providers in four shards stops renewing, and its lease ends between 400 samples of 4 and their resumption. 120 drew it and
are `stale`. In the other 280, one shard's share is 16.7 standard deviations from its share of the live providers. In an unsplit topic they are uniform.

**Cause.** The strata give the shard a fixed number of positions. Without the samples that drew the ended lease, its neighbors fill all of them.
With l such leases in a shard of M records, each neighbor is up to M/(M−l) times as likely as other providers, and the shard's share of a topic of N is off
by up to about l/N. It takes a snapshot over 9 s old, so a resumption or a slow lookup, or else a lease under 30 s. Filtered samples have no strata, and are not affected.

**No fix is possible on the pinned snapshot.** The snapshot is the same whether the provider has renewed or left.

| Option | Result |
|---|---|
| Return the drawn providers, or refuse | Any subset of the samples keeps a shard's whole quota, which is wrong if the provider has left. If it has renewed, it is in none of them. |
| Replace the lease, or draw again without it | A provider that has renewed is omitted without a refusal, which favors long leases. |
| Refuse whatever was drawn | Above 112 records the seeker does not know of the lease. Below, that was a [bug](a7-undrawn-lease-ends-resume.md): each resumption failed, and a new draw gives liars a choice. |
| Refuse every unfiltered sample of a split topic whose snapshot is over 9 s old | Tried: all 400 resumptions were refused. That cuts the 25 s for resuming to under 9 s, and the new draws give liars a [larger bias](admitted-refusals-and-redraws.md). |

**Attempt with a later snapshot, not kept.** For each drawn lease that had ended, the seeker read the provider's current record. It returned a renewal,
and replaced a provider that had left. In the case above, all 400 samples were complete, and the largest deviation was 0.8 standard deviations. But:

- A sample then spans two snapshots. Its proof cannot, so `verify` would reject it, and samples with proofs would keep the bias. Two tests of such samples failed.
- It needs a lookup per ended lease, usually during an overload. With 50 renewed leases and round trips of 80 ms, the resumption sent 111 requests one after
  another and was `stale` after 5 s. Whenever such a lookup fails, the bias returns.

Concurrent lookups and a new proof format would address most of that, and were not tried. By default, shards merge at 1,024 providers or fewer, so in a
split topic one ended lease normally shifts a share by about 0.1 percentage points or less.

**Test.** `TestResumedSamplesAreUniformAfterALeaseEnded` is expected to fail for a split topic.
