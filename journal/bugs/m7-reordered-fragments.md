# M7: listings were refused on links that reorder datagrams

Found by a model tester. With 3 ms of jitter on a round trip of 150 ms, half of the listings of 300 providers were refused.

**Cause.** A burst ended with its last fragment. Those that it had overtaken counted as lost, and the window of all calls fell to two fragments.

**Fix.** Once a fragment has overtaken another, a client waits a quarter of the round trip for the missing ones, as in RFC 8985.

**Rejected.** Always waiting: it would slow the recovery from loss on all other links.

**Cost.** For 10 minutes after a reordering, each burst with more loss than its parity covers takes that much longer.

**Test.** `TestReorderedFragmentsDoNotCountAsLost`: a call of 48 kB took 2.2 s without the fix, and takes one round trip.
`reordering-refuses-listings.mjs` refused 4 or 5 of 8 listings for the tester. In one later run without the fix it refused none, but the slowest took 2.3 s. With the fix that was 0.6 s.
