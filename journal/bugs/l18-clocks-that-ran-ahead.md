# Row 18: most authorities' clocks ran ahead

**Found by** an earlier audit. **Impossible without a new feature**; `TestDirectoryContinuesAfterMostClocksWereAhead` is expected to fail.

The promises assume authorities' clocks within 250 ms. Once more than two thirds have been ahead for 2 minutes, they date blocks with that time, and
soon sign headers that activate and expire in the future. Those signatures cannot be withdrawn. If the ledger's time went back, the cohorts of
those headers would later become valid beside the new ones, and two cohorts would issue receipts for one shard. Peers also reject a header
that activates before its predecessor, as a second history, and a barrier must outlast every earlier header. A fix needs a way to revoke signed headers,
which an offline verifier would never see. The pause is a refusal, and `status` names it.

The 2 minutes after a suspension of all authorities are the price of ignoring shorter steps ([block time](../block-time.md)).
