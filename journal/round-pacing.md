# Pacing rounds by probes

Figures from real processes are single runs on 4 reserved cores of a busy 32-core machine, unless stated otherwise.

## Problem

With too little CPU time, a cohort did more work instead of less. On a contended host `regions.json` was 0 to 98% complete at 7 to 12
cores, where d8e7626 was 96 to 100% complete at 4. Logging every request of two cohorts showed four causes:

| Cause | Count |
|---|---|
| Backups and parallel batches started on fixed timeouts | 10 batches in the first slot. They shared the CPU, and one got a certificate. |
| Rounds repeated their request every 400 ms to members that had it queued | up to 8,000 requests per slot, for under 1,800 votes |
| A coordinator stopped collecting when the voting window ended | votes that were signed in time were discarded |
| A successor's coordinators polled for the seal every 150 ms | up to 880 calls per slot |

Two estimators were meant to prevent this. One learned only from certified rounds, and so learned nothing in a collapse. The
other learned only from a coordinator's own round, after all twelve had started one.

## Options

| Option | Result |
|---|---|
| Double the timeout with each open round | Not built. Two liars would silence all backups, unless coordinators also kept reputations. |
| Members copy their votes to the backups | Not built. A leader that asks nobody looks like a slow cohort. |
| Ping nine members, and start after four replies | Chosen. The measurement is fresh and the coordinator's own. It replaced both estimators. |

`TestWorkPerSlotDoesNotGrowUnderCPUStarvation` runs 16 seats on one modelled core. Load is the share of it that one round per slot
needs. Each cell has the ballots per member and slot, and the highest snapshot age within 24 s.

| Variant | Load 0.6 | Load 0.9 | Load 1.5 |
|---|---|---|---|
| before | 1.12, 15.0 s | 0.83, 22.7 s | 0.30, 24.2 s |
| probe only if another round is open | 1.40, 6.2 s | 1.16, 21.2 s | 0.86, 22.7 s |
| every backup probes | 1.19, 3.0 s | 0.81, 8.1 s | 0.71, 23.0 s |
| and rank 0 after a slot without a certificate | 1.14, 3.0 s | 0.66, 6.8 s | 0.25, 12.2 s |
| except in every third slot (chosen) | 1.19, 3.0 s | 0.68, 7.9 s | 0.34, 9.9 s |

The three middle rows also charge and count requests whose window has ended; the other two do not. After the overload, the
old code needed 2.1 to 2.4 ballots per slot, and the new one 1.0.

What failed:

- **Probing only behind an open round.** The leader's request waits in the same queue, so the backups have not seen it.
- **Probing before every round of a stalled cohort.** While providers' calls kept the queues long, no round started for 20 s.
- **Giving every open round a timeout.** One liar could open a round just before each slot, and delay every honest leader.
- **Letting rank 0 trust a certificate.** Once rank 0 could be delayed, a liar could certify first and tell only the coordinators. Members
  then went stale for good. A model-written audit found this, for checkpoints and for manifests.
- **Probes without spacing for manifests.** All backups waited for the same proposal, and then started together: 2 to 2.7 manifests per slot.

`regions.json`, shrunk to 400 peers and two cohorts, with `server_cores` at 2:

| Build | Complete |
|---|---|
| probes alone; escalations of waiting providers took the CPU | 0% |
| with cheaper escalations ([escalation-storm.md](escalation-storm.md)) and seekers' retries | 95.5% |
| with spaced manifest backups, which ignore late shards | 100% |

## Manifests of 64 shards

A proposal repeated each cohort's certificate for each of its shards. With 64 shards it occupied the coordinator's and then a relay's
uplink for about as long as its turn lasted, and every backup added another. That probably broke the full-scale run in
[full-scale-start.md](full-scale-start.md). DEFLATE removes the repeated certificates, topics and upper Merkle nodes, without a new proof format.

| Simulation: 1,600 peers, 8 cohorts, 4.2 Mbit/s, 20% silent | Manifest bytes per 10 s | Oldest snapshot |
|---|---|---|
| before | 115 to 200 MB | 8.0 s |
| compressed, with probes, and waits that follow the length | 18 to 27 MB | 5.0 s |

The gain of compression alone was not measured.

## Restart

After a common restart, each of 160 members asks every other. Each reply had 12 certificates, and each query was repeated while
the replies were queued. Replies now omit the certificates that the asker has. Repeating only after replies stop then cut the
queries and replies of the first 18 s from 585,000 to 368,000 for three cohorts, silent liars' unsent ones included.

The exchange remains quadratic. It costs a peer about 300 datagrams, but a machine that emulates the cohort about 9 CPU-seconds. On
4 cores, two cohorts recovered from a power loss of half of the peers in 16 and 18 s, and had not recovered 38 s after a restart of all peers during a handover.

| Option | Why not |
|---|---|
| Dated statuses instead of nonces, which halves the messages | A device that boots with an old clock would accept replays. |
| One collector gathers the replies for all | 2 MB on one home uplink is slower than the direct exchange. |

Rounds resume about 6 s after a restart. The rest of a recovery is the incomplete flag, which lasts 15 s because held writes are lost.
The flag, after restarts and stalls, caused 739 of the 977 failed lookups in a run of `faults-short.json`, which was 66% complete.
With the shorter flags after stalls of 40ac7fd, it caused 348 of 534, at 81.6%. The release had no such flag.

The permanent loss of half of the peers leaves too few witnesses for a fence. Recovery then takes the header's lifetime, the longest lease and 10 s,
counted from the last header that was drawn from the old roster. With the parameters of `faults.json` and 200 peers in cohorts of 25, it took 304 s.
That scenario ends 290 s after the loss.

## Background cost and write latency

`background.json` collapsed on 4 cores during its ramp at 16f6126, and costs 1.09 cores on 8 at 40ac7fd. With a slower ramp on 4, it cost 1.11: 22% certificates, 17% batches, 12% votes with their page lists, 9% garbage collection and 8% providers.
In an idle cohort with 20% liars, certificates are 45%. A round is three datagrams per member.

| Idea | Outcome |
|---|---|
| The request of a follow-up replaces the announcement | One datagram less per member |
| Skip certificates that a held one covers | Built; its gain was not measured |
| Skip every second idle slot, or verify a certificate only to serve it | Not built. A cohort with 150 providers has a batch in most slots, and a split topic needs the margin of freshness. |
| A follow-up for renewals, whose median receipt takes 2.7 s | Not built. It nearly doubles the rounds, and no user waits for a renewal. |

`write-latency.json` gave a p99 of 2.30 and 2.37 s, in runs in which lying coordinators disturbed almost no round. With liars that only
abort rounds or stay silent, it gave 2.54 s. An earlier run, while other work delayed
syncs by up to 400 ms, gave 4.2 s.
`BenchmarkCohort` saves 500 renewals per second within 3.8 Mbit/s, and within 4.4 Mbit/s with a handover. Its p99 rose from 4.3 to 5.2 s, and from 11.8 to 12.9 s.
