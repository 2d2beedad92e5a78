# Near servers, and seekers without descriptors

## Problem

In `regions.json` the hot topic's p99 was 445 to 480 ms, twice the longest round trip, although it had replicas in
every region. A seeker raced random servers, so one lookup in a hundred found none nearby. A first lookup took 816 to 996 ms
and 122 kB. After each epoch change every seeker downloaded a 28 kB descriptor, which it used for two things: the
keys of a few absent signers, and addresses.

## No descriptors

The header now holds each cohort's aggregate key and a Merkle root of its seat keys. A server proves only the absent
signers' keys that the seeker lacks, about 290 bytes each with the y coordinate. Addresses come from unverified referrals.

That made the number of signers matter. Manifests were first published at the bare quorum, and with 64 seats a
returning seeker's pin responses were 3.3 to 4.2 kB instead of 0.5. With 160 seats a bare quorum costs 10 to 12 kB. Coordinators now collect
votes a little longer. Checkpoints with urgent writes still do not wait.

Referrals can name only liars, who could then force a refusal with stale snapshots. A search therefore counts
stale offers as evidence only if they come from members drawn from the descriptor, which it fetches for that case alone.

## Three ways to find near servers

Real seekers, servers and transport in virtual time, with the links of `regions.json`, 160 seats, one authority, 600 seekers
that look up every 8 s, and 20% liars that imitate the default mix. One run each. Each cell has p99 in ms and kB per lookup.

| Method | First lookup | Third lookup, replicas | Third lookup, members | First lookup at new members |
|---|---|---|---|---|
| Rank the servers that lookups happen to measure | 634, 52 | 322, 22 | 302, 20 | 331 to 352, 33 |
| + servers probe each other and refer to their four nearest | 634, 53 | 421, 26 | 421, 21 | 282 to 302, 27 |
| The seeker probes 16 to 24 random referrals | 335, 33 | 64, 18 | 92, 17 | 122, 19 |

Probes won. A server's neighbors help only a seeker that already has a near server, and keep one that has a distant
server in that server's region. That variant is in the history, as "Try servers' referrals to their neighbors". We
did not build coordinates: a new seeker would need the same probes to place itself, and liars choose their own.

A probe is about 100 bytes each way. Its reply carries an address token, which saves the padding of later requests, so probing saved bytes.
The price is one short extra round trip for a cold topic, or 45 ms once in a network without near servers.

| Change, by itself | Before | After |
|---|---|---|
| New referrals while fewer than three servers are near, with a first wave of 16 instead of 12: p99 of the third lookup, replicas | 141 ms | 63 ms |
| Records without their common 76 bytes: 52 records | | 3.7 kB less |
| Farther servers after two overload replies: 40 lookups/s from one region whose replicas can serve half | 395 of 400 complete | 400 of 400, p99 555 ms |

Seekers now stay with one server, so requests no longer show a topic's load. Each lookup instead sends a one-way report to one random server.

## Where no server is near

At 80 ms on every link, a p99 of 200 ms leaves no time for a hedge, and a server that was honest last time fails
in about 5% of lookups, because liars change their behavior. So the seeker asks three servers for the snapshot and two for the records,
but only while they call themselves idle, the response is small and its own link is fast. In virtual time that gave 162 ms and 38 to 40 kB.

## On real sockets

d8e7626 and 36a53b9 alternately on a quiet 32-core machine, three runs each, the two scenarios side by side on 16 cores each.
`regions.json` was shortened to 45 s, which includes one rotation only for 36a53b9. The later commit also has the new cohort protocol and transport.

| p99, ms | d8e7626 | 36a53b9 |
|---|---|---|
| Four regions: hot | 445, 482, 482 | 88, 122, 128 |
| other | 482, 472, 482 | 155, 146, 149 |
| first-time | 832, 919, 892 | 527, infinite, 268 |
| `compare-wan`: hot | 257, 257, 257 | 197, 201, 199 |
| hot, kB per lookup | 25 to 26 | 34 to 38 |

Three of about 570 first lookups were refused for lack of a header. They now retry while the authorities are silent. They also
ask one authority instead of three, because 5,000 new seekers per second exceeded an authority's packet rate. Neither change has been measured.

## What failed

- The transport's round-trip time excludes the processing time that the server reports, so a liar could have looked near. Ranking uses the time until the first byte.
- An authority's announcements filled its egress queue for 2 to 3 s per header, and 2% of first lookups were refused. They now yield to replies,
  but only as far as the authority has measured its link: one that has not sends them as one burst.
- A topic's offset into the pool was proportional to the pool's size, so a roster that grew by 5% replaced many of its replicas at once.
- Seekers rejected certificates from 3 s after a handover, but members round that up to a slot. Seekers then banned honest members.
- A member called itself idle while the replicas were overloaded, which doubled the fetches from them.
