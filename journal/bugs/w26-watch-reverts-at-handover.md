# W26: a watch added a withdrawn provider again during a handover

**Found by** a model tester, without any fault. Changes reverted in the same way.

**Cause.** The predecessor's seal can be later than the successor's first checkpoint, but lacks its writes. The replica prefers the later
snapshot, and the watcher reported every difference.

**Fix.** The watch remembers for each provider the checkpoint that last listed or omitted it. It accepts only a later one, by
generation and then by timestamp, and never an older record. That also covers a manifest that names an older checkpoint of one shard.
Rejecting whole snapshots in the follower was not chosen: a lying coordinator could then keep a watch stale with one such shard per round.
Local samples may still use the seal, which is within the 10 s that they promise.

**Test.** `TestWatchIgnoresThePredecessorsLaterSeal` fails without the fix.

**Reproduction.** `watch-reverts-at-handover.js`: 2 repeated additions in 394 events before, none in 2,990 after.

**Cost.** A checkpoint ID of memory per watched provider.
