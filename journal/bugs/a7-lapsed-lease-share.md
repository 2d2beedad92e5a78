# A7: lapsed leases shifted the shares of a small split topic

**Found by** an audit. A shard's share was 1.3 points too high when half of its leases had lapsed in a topic of 8 records.

**Cause.** The stratified positions give every record the same chance. But a live record that was not among them makes it likelier that its
shard's lapsed ones were, so it sees more replacement draws. For a shard with M records, l of them lapsed, in a topic of N with L live, the error
is about l(M−l) / ((M−1)·L·N) times the other shards' share, which is at most about 1/(4N).

**Fix.** The last of these options. The figures of the others are calculated.

| Option | Result |
|---|---|
| Replace within the shard | keeps the certified share, which is the wrong one: 25% instead of 14.3% |
| Redraw without strata after a lapse | the draws without a lapse keep their excess: 19.6% |
| No strata in small topics | exact, but gives up the tolerance per sample |
| **Examine all records of a split topic of at most 112, and stratify by the live counts** | exact, in one request. Above 112 the error is below 0.25 points |

**Cost.** A sample of such a topic needs all of its shards, whatever its count. Without a lapse the selection is the same as before.
`verify` accepts both selections of a sample, so stored proofs stay valid; an earlier release rejects a new proof in which they differ. Draws are unchanged.

**Tests.** `TestLapsedLeasesKeepSharesOfSmallTopic` measured 15.6% instead of 14.3% without the fix.
`TestSampleOfAnEarlierReleaseStillVerifiesAfterALapse` covers stored proofs.
