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

The price was that above about 5,000 hosts, an idle node missed one stalled cohort for several probes: 16 on average at
200,000 hosts, or 80 s.

| option | verdict |
|---|---|
| probe all cohorts while their servers report that they are idle | A busy cohort is the likeliest to stall, and the probes would use up the idle capacity. Not built. |
| the authorities list the stalled cohorts | They see no certificates, and 200,000 hosts would poll four machines. Not built. |
| a member names the topic of its failed probe | It reveals the member's own lookups, and a liar could name a topic that it keeps incomplete. Not built. |
| members probe all cohorts, and name a failing one; the node then looks that cohort up | chosen |

There are only 2,560 members, so their probes cost each seat 3.2 lookups/s, and only while somebody asks. A member also
names a cohort whose lookup is still running, since waiting for two timeouts in a row would exceed 15 s. With a header that
claims 200,000 hosts and 16 cohorts, eight idle nodes reported a silent cohort after 6.3 to 10.6 s, and a stalled one 10.6
to 14.1 s after its members stopped, of which lookups still work for about 7 s (virtual time,
`TestIdleNodesOfALargeNetworkReportOneCohortsOutage`).

## Result

`go test -v ./test/health` injects 16 faults into nine whole peers in virtual time. The signals failed 1.8 to 4.5 s after
the first refused lookup, recovered at most 6.5 s after the lookups did, and never failed in the eight faults that lookups
survive.

`TestSignalsFollowLookupsInScenario` joins two `cohortnet node` processes to a scenario, one of them idle. It passed for all 16
faults of `faults.json`, run once in three parts on a busy machine, with 150 peers, cohorts of 40, 10% liars and a tenth of the
load. In the eight outages that lasted 8 s or more, every signal of both nodes failed at most 5 s after the first refused lookup.
Of the shorter outages, some went unreported.

## doctor

It used to infer causes from a missing header, and blamed the firewall for all of them. It now asks each authority and
checks in. One case stays ambiguous: a peer drops datagrams of another wire version without a reply, so silent
authorities may be down, filtered or of version 1.

Two nodes with one key cannot be found by reading their record: the last one to renew sees its own, and they may
advertise different topics. Source addresses fail behind a NAT pool. Each check-in therefore carries a random run ID,
and an authority reports a key whose previous run has returned.
