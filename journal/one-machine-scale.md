# 20,000 peers on one machine

## Problem

`scenarios/meshwork-20k.json` must pass on one 32-core machine, where 20,000 peers, 20,000 seekers and four authorities
share what would be 20,000 computers. The machine was shared with other work throughout: about half of its cores in runs
1 to 4, and 3 to 8 cores later. Each row is one run, and the code changed between them.

| run | cohorts | setup | outcome |
|---|---|---|---|
| 1 | 16 | disk | 19,032 peers joined in 88 s. No record was issued. Clock checks took a quarter of the peers' CPU |
| 2 | 16 | tmpfs, 160 registrations/s | 19,048 joined in 39 s. 1,277 receipts for 4,000 providers; 0.4% complete |
| 3 | 16 | tmpfs, 80 registrations/s, 10 lookups/s | idle: 7 cores, 0.22 MiB per peer. Stale from the first split on |
| 4 | 4 | as run 2 | 3,300 registrations arrived within 10 s; 1 Gbit/s without lookups; 0% complete |
| 5 | 16 | disk, 33 registrations/s | 100% complete for 80 s on 16 cores. Collapsed before the epoch change, and had not recovered 100 s later |
| 6 | 16 | tmpfs, cheaper split import | the same collapse, at 3.2 Gbit/s |
| 7 | 4 | disk, 33 registrations/s | 100% complete through the epoch change, p99 350 ms, 16 cores |
| 8 | 4 | as run 7, all descriptors stored | 100% complete, p99 361 ms, 14 cores; busiest honest peer 3.84 Mbit/s |

No run that produced a report had a violation.

## Findings

- **Handovers, not lookups, set the machine's limit.** 2,560 seats leave about half of the cores free in steady state.
  The 4-to-16 split of run 5 then took about 500 CPU-seconds more and issued almost no receipt for 20 s. Before an epoch
  change, all servers fetch all descriptors while the new seats import their shards.
- **CPU overload sustains itself.** Once requests time out, retries and hedges raise the traffic from 0.25 to over
  1 Gbit/s. Packing causes the overload here, but the feedback is the
  protocol's. It is not fixed.
- **A split transfers about three times what it needs.** Counting bytes by message kind in run 7 showed 1.6 GB of
  handover responses, where 640 seats need about 0.5 GB, of which they keep a quarter.

## What was tried

| change | result | kept |
|---|---|---|
| data on tmpfs, on the guess that syncing some 85,000 descriptor copies caused the collapse | wrong guess: run 6 collapsed like run 5 | no |
| store only the own descriptors and a share of the others | gain not measurable by itself. After a power loss of all 1,290 peers without authorities, recovery took 11 s, against 6 s on an earlier build without it | reverted |
| in a split, verify only inherited entries and back off full downloads | a quarter of the signature checks by construction; not isolated, and the split of run 6 still stalled receipts for 20 s | yes |
| register over 120 s instead of 25 s | every registration is saved. One cohort takes about 100 per second | yes |
| 4 cohorts instead of 16 | run 7 | yes |

The scenario has a tenth of the full load, and the cohort count is meant to follow load, so it now sets 4 cohorts of
the default 160 seats. With 16 it passes only on many machines.

## Cost per peer

Providers and lookups are proportional to the peers. The two smaller runs last 40 s and contain no epoch change.

| peers | cohorts | median egress | busiest peer, whole run | busiest peer, worst 10 s | mean CPU | mean memory |
|---|---|---|---|---|---|---|
| 2,000 | 2 | 263 bit/s | 0.10 Mbit/s | 0.24 Mbit/s | 0.069% of a core | 0.52 MiB |
| 6,000 | 5 | 262 bit/s | 0.51 Mbit/s | 1.25 Mbit/s | 0.068% | 0.59 MiB |
| 20,000 | 4 | 212 bit/s | 1.24 Mbit/s | 5.21 Mbit/s | 0.057% | 0.54 MiB |

The median and the means are flat. The worst peer's egress is not, which misses the goal. With 16 cohorts it was
1.6 to 2.5 Mbit/s per window before the collapse, so it also grows when seats are a constant share of the peers.

```sh
cohortnet-bench run scenarios/meshwork-20k.json --output out --set peer_count=6000 --set rate_scale=0.3 \
  --set parameters.cohort_count=5 --set topics.0.provider_count=900 --set topics.1.provider_count=300 \
  --set 'timing={"join":"15s","registration":"60s","settle":"15s","warmup":"50s","duration":"40s"}'
```
