# Where the time goes with stripes, at half the target

## Questions

1. Do stripes and the new priorities of the replica tree end the [collapse](where-the-time-goes-lists.md) of a topic of 120,000 providers under a jump in load? It never occurred on one machine.
2. What is the first limit on the way to `meshwork-target`?

The remaining budget of machine time did not cover that scenario. `meshwork-half` has half its peers, providers and load on half its machines, and shorter phases.
