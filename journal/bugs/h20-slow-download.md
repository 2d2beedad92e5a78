# H20: a download of over 12 s started again without end

**Found by** model testers, with a watch on a link of 256 kbit/s. A snapshot download was refused for the same reason.

**Cause.** Each attempt ended after 12 s and kept only whole shards. Up to 32 shards shared the link, so often none was whole.

**Fix.** A failed transfer returns its pages as the next base, with the position at which they end. The next attempt fetches the rest from
a later snapshot, and then updates the earlier part by renewals and fingerprints. Only the final root is trusted. After a timeout, two shards are
downloaded at a time. `Download` repeats this while it makes progress.

**Not chosen.** A longer timeout fails because servers retain a snapshot only briefly. The fingerprint repair alone cannot continue a
download: every bucket spans all positions, so all of them differ.

`snapshot --api` would give up after 35 s without a response, so the node sends spaces to a client that asks for them.
Interim 102 responses came first; a model tester wrote a case for them behind nginx, so they were replaced. `slow-snapshot-behind-nginx.mjs` then passed.

**Tests.** `TestSlowDownloadOutlastsItsSnapshots` fails without the fix. It loads 1.3 MB in 55 to 74 s, with 1.5 to 2.4 MB of traffic.
`TestDownloadWithoutProgressIsRefused` covers the end, and `TestClientWaitsForALongDownloadOfARunningNode` the spaces.

**Reproduction.** `watch-restarts-download-forever.mjs`: stale after 86 s and 2.6 MB before, synchronized after 17 s and 0.5 MB.
`watch-slow-link.mjs`: failed after 120 s before, synchronized after 52 s.

## Records that change during the download

A model tester changed all 420 records during a download, which was refused. Progress meant more held records, and replacing them adds none.
The same measure also kept a download going forever while one shard was silent and another grew.

Progress now means more records of an unfinished shard, and each such attempt allows four more. After a timeout, the limit of two shards also covers
those whose base servers no longer hold. Without that limit, the case with four shards took up to 86 s instead of 56 s (20 runs each).

**Failed attempt.** A new minimum of missing records was the first measure. Another tester let the topic grow during the download, which was then refused
(`TestSlowDownloadOutlastsTheGrowthOfItsTopic`).

**Cost.** A download that cannot finish is refused later: after 157 s instead of 49 s if all records change every 5 s,
and after 60 s instead of 24 s if one shard of several is silent. A slow link can also pass a whole attempt without a page.

`TestSlowDownloadOutlastsAChangeOfAllRecords` and `TestDownloadIsRefusedWhileOnlyOtherShardsGrow` fail without the fix.
`download-refused-after-changes.mjs` now completes both downloads.
