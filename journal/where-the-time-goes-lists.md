# Where the time goes with regional lists, shared stripes and the shard tree

## Questions

1. Do shared stripes bring the p99 of small topics below 252 ms at full size? Virtual time was [wrong about that](where-the-time-goes-tree.md) before.
2. What do regional lists, header proofs and packed responses change for the hot topic, and for CPU time?
3. Do readers notice the splits of a topic that grows from 30,000 to 120,000 providers, and does it then serve 13,000 lookups/s (`meshwork-4x`)?

Each run was made once, on virtual machines of 4 cores (8 with an authority) with a 1,500-byte MTU. Tunnels take part of those cores, and processors differ between runs.

