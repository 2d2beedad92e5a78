# Where the time goes with the replica tree and the new first lookups

## Questions

One machine cannot hold 40,000 peers and 200,000 seekers, so these need many:

1. How much of the [third release's tail](where-the-time-goes-cdaa3aa.md) do the replica tree, version confirmation, neighbor lists and introductions remove at full size, and what remains?
2. What do callers with `allow_partial` get in the two outages of `meshwork-outage`, now that partial samples are bounded?
3. Does one topic serve 18,000 lookups/s (`meshwork-hot`), where the third release stopped at 11,000?
