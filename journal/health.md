# Health signals

## Problem

A node counted as ready once it was admitted and held an active header. A header lasts an hour, so `status`, `/healthz`,
`cohortnet_ready` and the dashboard stayed green through a total outage. The same rule marked a working node as not
ready after a restart without authorities.

## Options

| option | verdict |
|---|---|
| the node's own seats | 2,560 seats among 200,000 peers: most nodes have none. Kept as warnings. |
| the outcomes of the user's lookups | An idle node knows nothing, and a caller's short deadline looks like an outage. Kept as a hint: the next probe repeats the failed topic. |
| every node probes all 16 cohorts every 5 s | 640,000 lookups/s, against a main job of 5,000. Not built. |
| probe while somebody asks, with fewer topics as the roster grows | chosen |

A probe of one cohort costs 1,577 bytes with four seats (`TestProbeOfACohortFitsTwoDatagrams`). At 200,000 hosts a probe
has one topic. If every node were scraped every 15 s, that computes to 5 lookups/s and 66 kbit/s per seat, 1.3% of the
default budget. Nodes that nobody scrapes send nothing.

The price: above about 5,000 hosts, an idle node can miss one stalled cohort for several probes. It still reports a total
outage, or one that its own lookups meet, at the next probe.

## Result

`go test -v ./test/health` injects 16 faults into nine whole peers in virtual time. The signals failed 1.8 to 4.5 s after
the first refused lookup, recovered at most 6.5 s after the lookups did, and never failed in the eight faults that lookups
survive.

## doctor

It used to infer causes from a missing header, and blamed the firewall for all of them. It now asks each authority and
checks in. One case stays ambiguous: a peer drops datagrams of another wire version without a reply, so silent
authorities may be down, filtered or of version 1.

Two nodes with one key cannot be found by reading their record: the last one to renew sees its own, and they may
advertise different topics. Source addresses fail behind a NAT pool. Each check-in therefore carries a random run ID,
and an authority reports a key whose previous run has returned.
