# W23: a slow receiver got wrong events

**Found by** a model tester. A receiver that took 1 s per event got `synchronized` with 26 of 40 renewing providers, and then
false removals. One that blocked once got expired records and withdrawn providers.

**Cause.** The watcher delivered all changes of one snapshot, however long that took. `Node.Watch` held one more event in a
goroutine, and the HTTP stream 64 in a queue.

**Fix.** `internal/protocol/feed` holds the source's view and the receiver's, and derives each event from their difference when it is
sent. Iterators and the HTTP stream ask for an event only after the previous write. The Go channel withdraws its offer after 250 ms,
at a new snapshot, or when the event stops being true. A receiver whose view has not equaled a fresh snapshot for 8 s gets `stale`.

**What remains.** An event that was written can wait in a socket or pipe buffer, which no sender can withdraw. The command line
reads its stream at once and uses its own feed; other clients can request `fresh_until`. If a whole Go process is paused during an
offer, its receiver can take that one event afterwards. That is the same as a pause directly after the receive.

**Cost.** The HTTP stream flushes each event instead of up to 64 at once. The time to synchronize was not measured.

**Tests.** `TestSlowReceiverIsSynchronizedWithAllRenewingProviders`, `TestBlockedReceiverGetsNoWithdrawnProvider`,
`TestReceiverThatFallsBehindIsStale`, `TestSplitTopic/Lifecycle` and `TestClientWatch` fail without the fix.
`TestEventsAgreeWithAModelOfBothViews` checks the feed with seeded changes, outages and delays.

**Reproduction.** `watch-slow-receiver.mjs`: 27 of 40 providers and 27 removals before; 40 and none after.
`watch-paused-receiver.mjs`: a record expired for 17.7 s and 4 late events before; none after.
