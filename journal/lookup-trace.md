# Tracing lookups, and the table of where the time goes

Figures are from 3 cores of a 32-core machine that other work kept over 90% busy, with 0.1% steal time.

## Problem

A lookup of 2.5 s logged nothing, even at debug level. The first table at full size came from a throwaway patch that
timed five function calls, and from scripts beside it. That patch left 88 of a first lookup's 446 ms unattributed,
the clock check among them. It kept one request per phase, so a fetch with several requests was misreported.

## Attribution

| Option | Outcome |
|---|---|
| A timer around each step, as in the patch | Steps nest (the clock check runs within the verification of a pin) and overlap (batches, sweeps). The sums miss the total |
| One current phase, switched by each hook | Not built. It needs one goroutine, and the accepted call is known only after it has ended |
| Spans, with a fixed priority where they overlap | Chosen. The sum is the duration by construction, and the request engine adds its accepted call afterwards |

The whole pin and the whole fetch are spans of the lowest priorities. What no accepted call or nested span covers
therefore shows as `pin_wait` or `fetch_wait`, and new code in those steps needs no hook.

The cost: with concurrent requests, the trace is not the critical path. While one shard is stalled, the other shards'
round trips count as round trips, and only the rest as `fetch_wait`.

| Hooks of one lookup (`BenchmarkLookup`, three runs) | Time | Allocations |
|---|---|---|
| Without a trace | 0.16 to 0.22 µs | 0 |
| With a trace, including its summary | 14 to 25 µs | 25 |

The benchmark's context is shallow, and each hook walks the context once. A lookup costs about 20 ms of CPU time, so
the runner traces all lookups instead of a fifth.

In a run with five emulated regions and 158 peers, `other` was 0.2 of a typical first lookup's 396 ms. A guess was wrong:
the clock was expected to explain the unattributed time, but `clock` was 0.0 ms in those lookups, and `probes` 39 ms.
That run is too small to say the same of the full size.

## Tallies

A host can return about 650 kB. Means by percentile cannot be merged, so a tally holds the sums of each phase by
latency bucket, and the report cuts the bands from the merged buckets.

| Buckets of the phase sums | Compressed size per interval, for 40,000 synthetic lookups in 5 streams |
|---|---|
| 1% wide, like the latency histogram | 82 to 126 kB |
| 5% wide (chosen) | 36 to 54 kB |

Choosing the interval in `report` would need such sums for each of 78 windows, so `tally` takes the intervals.

## Faults from outside

The checker turns each such fault into the events that the runner would have written. It needs each provider's host,
which the presence events now carry.

- A pause is an outage, not a pair of presence events. The stated end can be later than a departure that the resumed
  process recorded, and would then bring that provider back.
- The runner never pauses seekers, but an outside tool does. A pause between a lookup's return and its timestamp would
  look like an expired record, so a lookup in flight on a paused host is judged at the pause's start.

On five loopback hosts, one was paused for 65 s with 60 s leases, and another killed and restarted. Without the file,
the checker reported 3,285 violations, and with it none. The merged tallies gave the same tables as the central check.
Deleting all of the killed host's history, or its earlier part, gave none either. Deleting only its later part gave
a false `provider_uniformity` violation, most likely from a lost withdrawal. The manual now warns of that.

## Authorities and regions

A socket's region was its host index plus its port, modulo the number of regions. With 16 hosts, that put all four
authorities in one of five regions. An authority now moves to the next free region, so runs whose authorities were
already apart stay comparable.
