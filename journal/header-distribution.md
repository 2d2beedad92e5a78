# Distributing headers and descriptors

Every participant needs the current header and at least one descriptor of 20 to 30 kB. Both prove
themselves, so any peer can serve them. The problem is finding a peer that has them, without leaning on
the authorities, when some peers lie.

Unless stated otherwise, figures come from `go test -v ./internal/node/discovery/resolver`: the real resolver in virtual
time, with 80 ms round trips, 320 members in 2 cohorts and one authority. It does not model the
transport's extra round trip for a large first response.

## Where a new descriptor comes from

All members fetch their own descriptor when an epoch is announced. Three or four runs each:

| Design | Uploads by the authority | Requests per download | Bytes | Last download |
|---|---|---|---|---|
| Three peers, then an authority | 320 | not counted | not counted | 0.28 s |
| + upload budget per descriptor, then a referral to its members | 22 | 10.3 to 10.6 | 10.6 to 11.0 MB | 0.64 s |
| + ask an authority first while the header is pending | 22 | 5.1 to 5.8 | 9.3 to 10.2 MB | 0.56 s |
| + spread over a third of a 30 s lead time, hedge after 1 s | 136 | 2.3 to 2.4 | 7.3 MB | 10.2 s |

"Peers first" spreads nothing by itself, because at that moment no peer has the descriptor. Referrals
fixed the authority's load, and I stopped there, having counted only its uploads. A run of 2,000 peers on
12 machines then showed resolver requests as the largest background load: 2,500 per second when idle,
and 7,000 to 11,000 per second with 80 MB/s after a new header, against 1,700 per second for the rounds.
The last two rows are the answer. The authority uploads more in the last row, but never faster than its
budget, and no descriptor travels twice.

## Polling and storage

Seats first polled a peer every 2 s in case they missed an announcement. They now poll every 10 to 20 s,
and every 2 s only while they see no certificates, which is the symptom of a missed generation.

The cache was first synced to disk on each change, so all peers called fsync at the same moment. It is
now written on the peers' own jittered timers.

Slower polling caused a bug that the restart test found in 3 of 12 runs: a peer without a seat got its
header from a check-in and knew no other peer for up to a minute, so it was useless as a bootstrap peer
once the authorities stopped. A peer without contacts now polls within 2 s of its first header. The test
waits for that, up to 20 s, before it stops the authorities; it then passed 14 of 14 runs.

## Racing the first request

A first-time seeker with 9 bootstrap peers and no authority; 3,000 resolutions per cell. Liars are silent,
forge a header or a descriptor, or name silent peers as holders. The median is one round trip throughout.

| Peers asked at once | p99 with 20% liars | p99 with 50% liars |
|---|---|---|
| 2 | 580 ms | not finished: the run outlasted its header |
| 3 | 400 ms | 980 ms |
| 4 | 320 ms | 580 ms |

Three is the default. Each further peer can cost another copy of the descriptor, and a seeker without
bootstrap peers takes all copies from the authorities.

## First lookups without a header

In `growth.json`, 180 of 211 failed lookups were `no_header`, all within 20 s of a split. The first guess was the
announcements. Counting an authority's bytes by kind showed the check-in responses instead: for a minute, all four
authorities repeated the new header to every seat and replica that already had it. Check-ins outrank first lookups, and
they also delayed the announcements. Once per epoch every other peer got four copies too: by calculation, 14 MB/s per
authority for a minute with 200,000 peers.

One run each of that scenario at a quarter of its size, with 312 kB/s per authority, on a busy machine:

| build | peak egress of an authority, 5 s | of which check-ins | `no_header` of 775 first lookups |
|---|---|---|---|
| before | 471 kB/s offered | 460 kB/s | 314 |
| one authority sends the header, and the others only on request | 123 kB/s | 15 kB/s | 16 |
| + announcements take half the lead time; unchanged descriptors come from members | 131 kB/s | 24 kB/s | 11 |

The first two runs had 4 cores and saturated them after the split, and the third had 8, so only their bytes compare. The
remaining failures coincided with the burst of descriptor uploads, whose budget that run did not scale down. An authority now
refers those requests to members while its uplink is busy.

The first 70 s of the unscaled scenario were then 100% complete, first lookups included (one run, 20 cores of a busy machine).
An authority sent at most 482 of its 1,250 kB/s. That build also had changes to rounds, writes and lookups.

The providers of a stalled cohort look for a newer header every few seconds, and the fifth call of each search went to an
authority: 1.2 requests per second and peer. A search now omits the authorities once any peer has answered.

## Not built

Headers as differences from the previous one. By calculation they would shrink from 4.1 to 1.7 kB, which is about 3% of
all bytes in the main job. Version 4 has them, for larger networks: see [header-sections.md](header-sections.md).

Remembering the peers that other peers recommend. Liars recommend only liars while honest peers
recommend a fair mix, so the liars' share of the contacts only grows. Hints live for one fetch; contacts
come from descriptors and authorities.
