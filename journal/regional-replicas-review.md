# Review of the regional replicas

A review of [replicas by region](regional-replicas.md). All numbers are from virtual time, one run each unless stated.

## Seekers that stayed in another region

With 40,000 peers, 46% of the slowest hot lookups pinned and fetched over 95 ms away. The tail benchmark showed none, nor did more jitter, a burst of first lookups, or a smaller bandwidth budget.
What did was noise during the first lookups, as in a warm-up on busy machines: a one-way delay that is drawn every 100 ms for 25 s, with a mean of 40 or 50 ms. 400 seekers of one region returned every 31 s.

| Distant pins in lookups 2, 3 and 4; p99 of lookup 3 | Before | After |
|---|---|---|
| Europe | 42, 4, 3; 236 ms | 2, 0, 0; 136 ms |
| North America | 40, 5, 5; 244 ms | 2, 0, 0; 160 ms |
| Asia | 41, 12, 12; 308 ms | 3, 0, 0; 188 ms |

| Cause | Remedy |
|---|---|
| One noisy measurement chose the wrong region. Within 130 ms it lasted for 30 minutes, and its servers then counted as near, because no nearer one was known | A region beyond the limit is provisional. All regions are probed at once |
| An inflated round trip was reused, and never measured again | A draw probes such servers again |
| Asia's round trips straddle 65 ms, so a lookup could wait 130 ms for a nearer server | The limit follows the shortest round trip, up to 86 ms |
| A referral with a count of 0 prevented every draw | A split topic always draws |
| A server that had missed its first probe stayed failed | Its first answer clears that. This came after the table |

The changes were measured only together; each has a test. That the full-size run had these causes is an inference from its signature.

## Two manifests in one slot

With a second manifest at half of the members, lookups took up to five more round trips. Ballots of two against two led to further ballots and to offers of the same two versions.
The seeker now asks a holder for a version that the ballots confirm, usually that of the previous slot. That costs one round trip, and two in about 1% of all lookups of the test.
Sending that request to the next best server instead of a holder left up to four.

Convergence was not built: each root would poll again in every slot, and a child would need two bundles. Whether rival manifests caused the disagreement in the real runs is still unknown.

## Lagging replicas

At 120,000 records, a jump from 3,000 to 13,000 lookups/s left nearly all replicas stale for good. A 64th of that network, in one region, absorbed the jump, so its trigger was not reproduced; the real machines were 78% busy.
But after any interruption of the deltas, replicas recovered only 15 to 25 s after its end:

- An update waited 30 s for one shard, while the bases of all others left the servers' retention of 20 s.
- After that timeout, the old shards counted as downloads, of which two ran at a time. With 64 shards, the result was stale again.

`TestLaggingReplicasCatchUpSoonAfterTheMembersRecover` went from 25.5 to 6 s. Ending a stalled update without the second change gained little under load, because each such end also set the limit of two.
Under 203 lookups/s with 40,000 records, the 10 s after a partition of all members completed 48 and 104 lookups/s before, and 119 and 185 after. The first 5 s after a partition of one cohort showed no gain: 140 and 134.
The suspects there are the growing timeout, and retries for its shards that use up the budget of the others.
Members now also rank sweeps and paced downloads below a direct replica's catch-up, and a lagging replica activates no others. Neither showed a gain of its own, and neither has a test.

Still open: seekers that obtain a fresh manifest from the members sweep all shards while the replicas lag, and a replica beyond the direct ones has no priority over them.

## Attacks

| Attack | Result |
|---|---|
| All hosts of one list feign overload for the records | **Every lookup of that region was refused,** because its base replicas were the only verified ones. A region now moves back after four failures |
| They are silent, withhold the records, or feign overload for the snapshot | Lookups took 0.2 to 1.3 s |
| Liars claim the whole list in an authority's survey, after honest replicas missed one | **118 of 128 introduced servers were idle,** because idle candidates abstained and the liars kept their majority. They now vote 0. That still failed 2 of 56 runs, until hosts beyond the new prefix were dropped too |
| One of four regions is cut off | The others kept two regional round trips |

By reading only: a claim from another region needs five of a server's last nine. Spill-over weights match the prefix that it names. Surveys have a rate limit, whoever asks.
The rank of a requested topic ends at 32 hosts, so 32 liars that come first with four topics keep a hot unsplit one from its own replicas.

Not changed: feigned overload still refuses 0.4% of fully misled seekers' lookups within one region. A list still has half of its region's hosts. Appending the other half as a tail would need
draws that promote from it, and twice the pages for every list.
