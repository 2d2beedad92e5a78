# M6: a partial listing could not pass an unavailable shard

**Found by** a model tester. The page was refused without a cursor, so the later shards could not be listed.

**Cause.** A cursor was always the position of a fetched record, and had to be proven in its own shard.

**Fix.** With `AllowPartial`, such a page reports the fault, and its cursor is the last position of that shard. That cursor needs no proof.

**Test.** `TestPartialListingContinuesBehindAnUnavailableShard` fails without the fix.

**Reproduction.** `partial-listing-refused.mjs`: none of the available providers listed before, all after.

**Cost.** No message, format or wait changes.
