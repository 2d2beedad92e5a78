# Fetching a first sample while the time is proved

## Problem

[Introductions](introductions.md) raised the p99 of `regions` from 189 to 432 ms. A first lookup took five serial round trips: to a random authority, from there
to a cosigner, the measurement, the pin and the fetch. Without a near peer, the measurement was 60 ms of waiting.

## Decision

- The authority answers two simultaneous requests: with peers at once, and with the time proof after its cosigner. Measurement, pin and fetch overlap that wait.
  Merkle nodes of 20 bytes pay for the second datagram: `cold-start` has 1.84 Mbit/s per authority, against 1.83. The signed root already had 16 bytes.
- One pin starts together with the measurement. Where a near peer exists, that wastes one response with its padding.
  At first, a second padded pin also followed when the random peer was the near one. Its bytes started the transport's pings, which failed a test that counts datagrams to authorities.
- After a silent or discredited authority, three others are asked at once. Fewer than four peers discredit it immediately.

The ranks now leave before the clock is verified, and a lookup may not change its snapshot. So the snapshot must be complete both by the local clock and by the authority's
unsigned time. A slow clock, a lying authority and a replaying peer together can get a first lookup refused as stale. They cannot get an expired lease accepted.

| p99 in ms of first lookups, and of all; one run each | Before | After |
|---|---|---|
| `cold-start` | 387 | 343, 333 |
| `clock-skew`, with a lying authority | 1,191 | 501, 458 |
| `compare-wan` | 445, 407 | 618, 302 |
| `regions` | 593, 432 | 689, 347 |

In those runs a lost proof cost 600 ms. Its timeout is now 300 ms plus the measured round trip. f1cdbf1 and aee838a then ran alternately, the two scenarios side by side
on 16 cores each. In the third pair, the CPUs waited 839 and 1,674 s for their host, and `regions` on aee838a was only 99.84% complete.

| p99, ms | f1cdbf1 | aee838a |
|---|---|---|
| `regions` | 189, 189, 548 | 333, 337, 710 |
| its first lookups | 242, 284, 824 | 467, 391, 769 |
| `compare-wan` | 311, 308, 643 | 281, 268, 636 |
| its first lookups | 415, 415, 649 | 472, 611, 776 |

A first lookup in `regions` takes 34 to 37 kB, against 26 to 31.

The changes were not timed separately.

## The limit

With one random authority, the time proof takes the round trip to it plus that to its nearest cosigner: up to 370 ms in `regions`, and at least 320 ms for 3 of 16 seekers.
First lookups are 5% of that scenario, so its p99 cannot fall below 320 ms.

| Option | Verdict |
|---|---|
| Ask all four for their own time and a few peers | not built: by calculation about 150 ms, but four exchanges and 2.2 Mbit/s before any other traffic |
| Ask two, without cosigning | not built: by calculation about 235 ms, in fewer bytes than now, but two exchanges break the rule of one |
| Trust one authority if the local clock agrees | rejected: a lying authority would confirm a slow clock |

A lost request or response still costs a timeout of 300 to 600 ms, which decides the p99 of first lookups at a loss rate of about 0.2% or more. An authority that names 20 silent peers costs 350 ms.

## What else an authority sends

With 6,000 peers, before any seeker started, one authority sent 3.7 to 5.7 Mbit/s of descriptors, 1.8 to 1.9 of announcements, 1.3 to 2.1 of polled headers, 0.8 to 1.2
of check-in responses and 0.3 to 0.5 of referrals (two windows of 40 s; the CPUs of that run saturated). A new seeker costs about 500 bytes, or by calculation 5 Mbit/s per
authority while 5,000 start per second. When that network collapsed, seekers whose peers had failed also took up to 2.6 Mbit/s of headers. We removed none of this.
