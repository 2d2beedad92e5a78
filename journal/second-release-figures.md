# Figures of the second release

These runs are of builds that led to the second release, and most have not been repeated. Each figure is from one run unless a section says otherwise.
Runs on several machines had 3 cores per machine and a 1,500-byte MTU. [Performance](../docs/performance.md) has the method and today's figures.

## Three regions

The first 15 minutes of `meshwork-faults`, which have the load of `meshwork-full`: 40,000 peers, 200,000 seekers, 30,000 providers of
the hot topic, 20% liars, 15% hourly churn, home links and 5,000 lookups/s. Round trips are 20 ms within each of three regions, and 80 to
200 ms between them. It ran on 120 machines with 372 cores; the four with an authority had 6 each.

| | Measured | Target |
|---|---|---|
| complete | all but 1 of 4,498,721 | 99.99% |
| p50 and p99 of all lookups | 84 and 193 ms | p99 of returning seekers: 200 ms |
| p99 of the hot topic, smaller topics and first-time seekers | 178, 205 and 296 ms | |
| bytes per lookup | 28.4 kB | 40 kB |
| egress | 3.8 Mbit/s | 5 Mbit/s |
| attackers in samples, and in the population | 20.00%, 19.99% | within 0.1 points |
| sampled providers that are offline | 0.80% | |
| writes | all 193,856 saved, p99 5.0 s | |
| CPU per lookup | 24 ms, 63% of it in serving peers | 11 ms, **missed** |

The checker and the attacker share cover all 8.2 million lookups of the run, including those of the next two sections.

## Faults

The same run continued at full load. The runner injected the faults into peers and authorities, except for the packet loss, which the
network between the machines applied. Figures include the 15 s after each fault, and the lookups of isolated seekers.

| Fault | Complete | p99 | Recovery (target: 15 s) |
|---|---|---|---|
| power loss on 5% of the peers for 10 s | 100% | 215 ms | 0 s |
| the peers of 5% of the machines paused for 15 s | 100% | 201 ms | 0 s |
| 10% of the peers' clocks stepped by 5 s | 100% | 183 ms | 0 s |
| one authority lost for 25 s | 100% | 195 ms | 0 s |
| the peers of 3% of the machines lost for good | 100% | 242 ms | 0 s |
| 5% packet loss from a quarter of the machines; the interval includes the first 5 s of the next row's fault | 99.2% | 361 ms | 0 s |
| one-way partition of one region for 20 s | 29% | infinite | 15 s |
| one region cut off for 90 s | 7% | infinite | 43 s, **missed** (30 s if leases expire) |

A third of the peers and the liars together deny nearly every cohort its quorum. After the cut, cohorts first save the backlog of renewals.

`faults.json` has harsher faults, and ran on one busy 32-core machine. Four kinds **miss** the target: a pause of processes takes about 16 s, a power
loss 20 to 23 s, and a restart of all peers 65 s. After the loss of half of the peers, some cohorts had not recovered when the run ended 290 s later.

## Overload

The same run ended with a ramp. From about 14,000 lookups/s the median machine had at most 11% of its CPU time left.

| Offered per second | 10,000 | 13,700 | 15,000 | 17,600 | 20,000 |
|---|---|---|---|---|---|
| complete | 100% | 99.6% | 97, then 89% | 68% | 38% (target: 99.9%, **missed**) |
| of the hot topic | 100% | 99.4% | 96, then 83% | 50% | 0 to 4% |

Servers shed lookups before rounds, but their CPU quota must also cover the renewals. With one peer process on a busy machine, where renewals took over half of it:

| Scenario | Complete lookups/s at each step of the load | After the load falls |
|---|---|---|
| `goodput-links` | 75, 78, 78, 83 | up to 2.4% fail, **missed** |
| `overload-first-time` | 493, 758 | normal from 5 s |
| `goodput-cpu`, three runs | 291, 162, 189, 245; 283, 171, 98, 264; 316, 212, 437, 266 (80% of the peak **missed**) | up to 60, 8 and 0% fail, **missed** |
| `overload-cpu` with `server_cores` 0.4 | 144, 175, 189, 46 (**missed**) | nearly all fail, **missed** |

[Transport](../spec/transport.md#measurements) has the figures in virtual time, and the [journal](../journal/load-control.md) a plot.
**Shedding does not help if writes and handovers alone exhaust the CPU.** Plan for spare CPU time on hosts that run many peers.

## Other scenarios

| Scenario | Machines | Complete | Other figures |
|---|---|---|---|
| `peak-wan`: 2,000 lookups/s at 80 ms | 30 | 100% | p99: hot 273, smaller topics 287, first-time 506 ms |
| `replica-kill` | 12* | 100% | p99 347 ms; 467 ms in the worst 5 s |
| `burst-unsplit` | 12* | 100% | p99 of the first 5 s: 1,277 ms, **missed**; then at most 327 ms |
| `burst-splitting` | 12* | 99.99% | p99 of the first 5 s: 2,229 ms, **missed**; at most 299 ms from 15 s |
| `peak-wan` | 1 | 68, 68 and 93%, **missed** | the CPU is saturated |
| `meshwork-20k` with 16 cohorts | 1 | 0%, **missed** | the CPU is saturated; tests ran beside it |
| `rotation` | 10 | 100% | the peers' CPU rises by at most 14%; bytes do not rise; hot p99 67 to 103 ms (steady: 67 to 100) |
| `growth` | 40 | 99.99% | save p99 4.8 s, egress 3.8 Mbit/s |
| `growth-full` | 120 | 91.1%, **missed** | stale for 40 s at the start, and for 50 s after the mass withdrawal; other topics 99.89%; save p99 10.4 s |
| `adaptive-liars` | 10 | 100% | attackers: 21.48% of samples, 21.45% of providers |
| `key-flood` | 12* | 18%, **missed** | the machines are saturated; with 2,000 keys, 100% on 20 cores |
| `write-throughput` | 10 | 100% | 410 honest renewals/s besides the liars', all saved; p99 5.2 s, egress 3.7 Mbit/s |
| `write-latency` | 1 | | save p99 2.3 to 2.5 s; 4.2 s on a congested disk |
| `background` | 1 | | 1.09 cores for a loaded cohort |
| `quorum-loss` | 1 | | writes resume 36 s after the epoch's end, and lookups 64.5 s later (lease: 60 s) |
| `withdrawal-wave`, `no-cohort-growth`, `authority-outage`, `clean-departure` | 1 | 100% | |

\* With 8 cores each and a 60,000-byte MTU.

One machine's history of `growth` and `growth-full` was lost, so those runs lack the checks `unknown_record` and `inflated_count`.

## Beside Kademlia

[Later runs](directory-and-kademlia-figures.md) supersede those of `regions` and `compare-saturation`.

1,000 peers on one 32-core machine, the systems alternating, three runs each ([method](../bench/compare/README.md)). In the latency
scenarios Kademlia had the whole machine, and cohortnet 10 or 12 cores beside other runs unless stated. All of their lookups were complete.

| p99, ms | cohortnet | Previous release | go-libp2p-kad-dht | Target |
|---|---|---|---|---|
| `regions`: hot topic | 113, 113, 113 | 482, 445, 482 | 296, 296, 294 | 145 |
| `regions`: smaller topics | 158, 166, 156 | 477, 477, 491 | 10,001 in all runs | |
| `regions`: first-time seekers | 340, 293, 364 | 849, 841, 841 | 892, 794, 849 | 430 |
| `compare-wan`, alone on 32 cores: hot topic | 182, 180, 182 | 257, 265, 191 | | 200 |
| `compare-wan` on 10 cores: hot topic | 238, 222, 252 | 260, 276, 257 | | 200, **missed** |
| `clock-skew` (2,000 peers): first-time seekers | 411, 407, 415 | | | 500 |

In `regions`, each stream's p99 is below half of Kademlia's in every run. Its lookups take 18, 13 and 26 kB, and attackers are 20.1% of the
samples, against Kademlia's 31%. One run of `regions` with a later build on a Xeon machine gave 139, 178 and 376 ms for the three streams.
A hot lookup in `compare-wan` takes 34 to 44 kB (target: 45).

| `compare-saturation` | cohortnet at 3,005/s | Previous release at 3,005/s | go-libp2p-kad-dht at 1,403/s | Target |
|---|---|---|---|---|
| complete | 100, 99.998, **96.4%** | 99.97, 100, 100% | 100% | |
| CPU per lookup, ms | 6.7, 6.4, 9.3 | 6.9, 6.7, 6.1 | 20.0, 19.5, 20.2 | a quarter of Kademlia's, **missed** |
| attackers in samples | 20.0% | 20.0% | 26.1% | 20% |
| egress, Mbit/s | 3.2 to 4.4 | 2.8 to 2.9 | 53 to 56 | 5 |

cohortnet makes 3.0 times as many lookups per CPU-second in the median. Seekers use two thirds of its CPU time, and they spend
two thirds of that on signatures. Its third run used 27 of the 32 cores and overloaded the machine.

```sh
cohortnet-bench run scenarios/compare-saturation.json --set saturate=false --set rate_scale=3 --output results/cohortnet
bench/compare/compare scenarios/compare-saturation.json --set saturate=false --set rate_scale=1.4 --systems kad-dht --output results
```

## Memory and the directory

[Node](../spec/node.md#memory) describes a seat holder's memory. With 200,000 lightweight peers on loopback and 15% hourly churn, each authority
used 1.3 cores on average, 2.7 in its busiest second, and 937 MB. No check-in, join or ticket failed
(`go run ./bench/directory -join 240s -duration 140s`).

`soak.json`, `full-seat.json` and `scaling.json` have not been measured with the current protocol.

## Each operation through each interface

Milliseconds on a topic of 10 providers / of 30,000 providers. A dash marks a case that the benchmark does not time.

| operation | Go | HTTP | CLI `--api` | CLI `--genesis` |
|---|---|---|---|---|
| sample of 50 | 0.57 / 2.8 | 1.0 / 6.4 | 33 / 39 | 36 / 44 |
| sample from a local replica | 0.005 / 0.017 | – | – | – |
| describe the topic | 0.003 / 0.004 | 0.18 / 0.24 | 28 / 27 | 35 / 38 |
| find one provider | 0.24 / 0.39 | 0.61 / 0.62 | 30 / 32 | 36 / 36 |
| list all | 0.53 / 400 | 0.75 / 863 | 30 / 1,389 | 37 / 922 |
| watch, until synchronized | 0.99 / 669 | 2.2 / 547 | 29 / 810 | 38 / 540 |
| download a snapshot | 0.72 / 646 | 1.6 / 395 | 35 / 723 | 41 / 635 |
| draw from a snapshot file | – | – | – | 38 / 419 |
| verify a draw | – | – | – | 34 / 34 |
| advertise | 1,943 / 707 | 655 / 756 | 684 / 1,703 | 1,894 / 1,443 |
| withdraw | 1,485 / 755 | 1,482 / 749 | 1,493 / 795 | 2,977 / 2,249 |

```sh
go -C integration test -run NONE -bench Operations -benchtime 100ms
```

Medians of three runs on a quiet 32-core machine: loopback, no liars, cohorts of 160 seats. In each run, a figure above 100 ms is a single
call. A watch or a download of 30,000 took 0.3 to 1.1 s. Each command includes about 30 ms of process start. A write waits for the next checkpoint.
