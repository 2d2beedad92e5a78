# N3: after an upgrade, an authority that looked healthy cast no vote

**Found by** a model tester. A damaged chain of version 1 was removed as advised. The authority followed the blocks, but refused every vote as a height regression.

**Cause.** `last-vote.json` was moved only together with the old chain, and the new chain starts at height 1.

**Fix.** A last vote whose signed bytes name the chain of version 1 is ignored. An authority that casts no vote is also unhealthy now (H3).

**Test.** `TestLastVoteOnTheChainOfVersion1IsIgnored`. The reproduction passes.

**Cost.** No message, format or wait changes.
