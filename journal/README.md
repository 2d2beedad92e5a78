# Journal

Each entry has one decision with its problem, options and measurements, as they were when it was written. This index says which still stand.
A *measurement* describes the commit that it names. [The specification](../spec/README.md) has today's rules, and [performance](../docs/performance.md) today's figures.

[Known bugs](known-bugs.md) lists what is open. [bugs/](bugs) has one file for each bug that was found, open or fixed.

## Directory

| Entry | Subject | Today |
|---|---|---|
| [admission](admission.md) | Address caps bound an attacker's keys; the puzzle only prices requests | Stands |
| [membership](membership.md) | A CometBFT ledger of the authorities' observations | Stands; large networks store only a sample: see [sampled-roster](sampled-roster.md) |
| [seed](seed.md) | A threshold BLS seed after the roster is frozen | Stands |
| [block-time](block-time.md) | Two wrong clocks cannot date a block | Stands |
| [governance](governance.md) | Whole ballots of approvals change parameters, bans and authorities | Stands |
| [version-gate](version-gate.md) | A version activates once all authorities support it | Stands, except the return to a lower version |
| [version-2-removal](version-2-removal.md) | Version 2 runs only between a restart and the next activation | Stands |
| [cohort-size](cohort-size.md) | 160 seats for 20% liars | Stands; the size now also follows the [reachable share](bugs/cohorts-sized-for-reachable-hosts.md) and the number of cohorts: see [fuller-cohorts](fuller-cohorts.md) |
| [fuller-cohorts](fuller-cohorts.md) | Long leases count half, and more cohorts get more seats | Stands |
| [capacity](capacity.md) | Shards and cohorts are planned from tickets | Stands, except its pool of units: see [ticket-shares](ticket-shares.md) |
| [ticket-shares](ticket-shares.md) | Limits on tickets per subnet or invitation | Stands |
| [key-flood](key-flood.md) | New tickets are paced per cohort | Stands; [ticket-shares](ticket-shares.md) bounds each subnet's part of the queue |
| [split-bursts](split-bursts.md) | A large urgent handover gets a rotation's lead | Stands; a merge to one shard under load is open |
| [rotation](rotation.md) | Cohorts are redrawn one after another | Stands |
| [redraws](redraws.md) | Stalled cohorts are redrawn out of turn | Stands, as amended by [redraws-review](redraws-review.md) |
| [redraws-review](redraws-review.md) | Review of the write path around redraws | Its fixes stand |
| [sampled-roster](sampled-roster.md) | The ledger holds only providers and a sample of the other hosts | Stands, as amended by [sampled-roster-review](sampled-roster-review.md) |
| [sampled-roster-review](sampled-roster-review.md) | Review of the sampled roster and the redraws | Its fixes stand |
| [ledger-snapshots](ledger-snapshots.md) | Snapshots are encoded in the background | Stands |
| [directory-review](directory-review.md) | Review of the directory's version 4 | Its fixes stand |
| [directory-load](directory-load.md) | Cheaper check-ins and proofs of possession | Stands; [sampled-roster](sampled-roster.md) and [ledger-snapshots](ledger-snapshots.md) remove its limits |
| [directory-migration](directory-migration.md) | Migration of a version 1 ledger | Stands |
| [header-distribution](header-distribution.md) | Peers serve headers and descriptors | Stands; [header-sections](header-sections.md) and [introductions](introductions.md) replace whole headers |
| [header-sections](header-sections.md) | Headers travel as proofs and differences | Stands, as amended by [header-review](header-review.md) |
| [header-review](header-review.md) | Review of headers in sections | Its fixes stand |

## Cohorts and writes

| Entry | Subject | Today |
|---|---|---|
| [checkpoint-rounds](checkpoint-rounds.md) | Rounds of version 1 | Replaced by [certified-lanes](certified-lanes.md) |
| [handover](handover.md) | Handover of version 1 | Replaced by [certified-lanes](certified-lanes.md) |
| [proposal-fan-out](proposal-fan-out.md) | Proposals of version 1 | Replaced by [certified-lanes](certified-lanes.md) |
| [certified-lanes](certified-lanes.md) | Each coordinator certifies batches in its own lane | Stands |
| [seat-host](seat-host.md) | One state machine per peer drives all seats | Stands |
| [seat-migration](seat-migration.md) | Version 1 seat logs become seals | Stands |
| [storage](storage.md) | An append log instead of a database | Stands |
| [round-pacing](round-pacing.md) | Backups probe before they start a round | Stands; [compact-reports](compact-reports.md) has later rules for manifests |
| [large-handovers](large-handovers.md) | A large state moves within the lead, and serial rounds can overlap | Stands |
| [fence](fence.md) | Witnesses prove that a lost cohort has stopped | Stands |
| [settled-gaps](settled-gaps.md) | An old gap bounds partial samples | Stands, as amended by [manifest-review](manifest-review.md) |
| [mempool](mempool.md) | Due writes, and the incomplete flag | Stands, except its timers: see [timer-log](timer-log.md) |
| [timer-log](timer-log.md) | One timer per escalated lease, which no checkpoint changes | Stands |
| [completeness-audit](completeness-audit.md) | Fixes for possible wrong answers from two audits | Stands; [timer-log](timer-log.md) replaces its fixes of timers |
| [escalation-storm](escalation-storm.md) | Members refuse escalations in a stall, and providers probe first | Stands; [congestion](congestion.md) continues it |
| [recovery](recovery.md) | Faster drains, and a watermark that shortens the flag after a restart | Stands |
| [congestion](congestion.md) | Members with a backlog refuse escalations | Stands; [hold](hold.md) has later figures |
| [hold](hold.md) | A certified hold on escalations | Not built; its two smaller fixes stand |
| [manifests](manifests.md) | A separate certificate for a split topic's shards | Stands; [compact-reports](compact-reports.md) replaces its proposals and timing |
| [compact-reports](compact-reports.md) | One aggregate signature per proposal, and eager backups | Stands, as amended by [manifest-review](manifest-review.md) |
| [manifest-review](manifest-review.md) | Review of checkpoints, reports and settled gaps | Its fixes stand |
| [version-4-formats](version-4-formats.md) | All formats of version 4, chosen together | Stands, except derived keys: see [rare-matches](rare-matches.md) |

## Providers

| Entry | Subject | Today |
|---|---|---|
| [registration](registration.md) | Fan-out, escalation and address changes | Stands, except restarts: see [content-version](content-version.md) |
| [renewal-backoff](renewal-backoff.md) | A late renewal signs and calls less until its escalation | Stands |
| [provider-state](provider-state.md) | The saved advertisement is kept apart from pending requests | Stands, except its first rule: see [content-version](content-version.md) |
| [restore-during-gap](restore-during-gap.md) | A restored provider waits for a gap | Stands, as one of the rules of [content-version](content-version.md) |
| [content-version](content-version.md) | The highest content version decides every restart | Stands, as amended by [restart-review](restart-review.md) |
| [restart-review](restart-review.md) | Review of the restart rules | Its fixes stand |

## Samples

| Entry | Subject | Today |
|---|---|---|
| [sampling](sampling.md) | A sample is a pure function of a snapshot and a private seed | Stands |
| [sample-proofs](sample-proofs.md) | Offline proofs, and draws with a public seed | Stands |
| [tag-filters](tag-filters.md) | A certified index of each tag's ranks | Stands |
| [rare-matches](rare-matches.md) | Indexes for capacity, issuers and reachability | Not built |
| [sampling-options](sampling-options.md) | Reserves, weights and limits per operator | Stands, as amended by [sampling-options-review](sampling-options-review.md) |
| [sampling-options-review](sampling-options-review.md) | Review of the options, the fetch queue, watches and JavaScript | Its fixes stand |
| [partial-samples](partial-samples.md) | A partial sample draws only its coverage, and replaces nothing | Stands, as amended by [partial-samples-review](partial-samples-review.md) |
| [partial-samples-review](partial-samples-review.md) | Review of partial samples | Its fixes stand |

## Seekers

| Entry | Subject | Today |
|---|---|---|
| [near-liars](near-liars.md) | Distant members follow the failure of near servers | Stands |
| [read-path](read-path.md) | Two round trips, over datagrams | Stands; [near-servers](near-servers.md) and [hedges](hedges.md) replace its choice of servers |
| [clock](clock.md) | The time comes from the authorities, or else from a cohort | Stands; members now also [state their error](bugs/w7-members-state-their-error.md) |
| [near-servers](near-servers.md) | Seekers probe for near servers, and need no descriptor | Stands; [regional-replicas](regional-replicas.md) need fewer probes |
| [request-engine](request-engine.md) | One engine and one budget for all retries | Stands |
| [amplification](amplification.md) | A failing lookup sends few datagrams | Stands |
| [hedges](hedges.md) | Three calls replace a late fetch | Stands |
| [version-confirmation](version-confirmation.md) | A seeker pins a version that several replicas hold | Stands |
| [false-hints](false-hints.md) | Verified servers follow referrals that fail | Stands |
| [lookup-tail](lookup-tail.md) | The slowest lookups of returning seekers | Stands, except its neighbor lists: see [shared-stripes](shared-stripes.md) |
| [first-lookups](first-lookups.md) | Fewer probes, and faster bulk reads | Stands, except a first lookup's steps: see [introductions](introductions.md) |
| [time-proof-overlap](time-proof-overlap.md) | A first sample overlaps a cosigned proof of the time | Replaced by [introductions](introductions.md) |
| [introductions](introductions.md) | Every authority answers with the time and a few servers | Stands |
| [shard-tree](shard-tree.md) | A shard table with the pin, and packed records | Stands, as amended by [shard-tree-review](shard-tree-review.md) |
| [shard-tree-review](shard-tree-review.md) | Review of the shard tree and the stall wave | Its fixes stand |
| [link-sharing](link-sharing.md) | A seeker queues record fetches by deadline | Stands |
| [shared-watches](shared-watches.md) | All watchers of a topic share one view | Stands |

## Replicas

| Entry | Subject | Today |
|---|---|---|
| [replicas](replicas.md) | Replicas serve hot topics, and nobody coordinates their number | Stands; [replica-tree](replica-tree.md) and [replica-lists](replica-lists.md) replace its pools and their updates |
| [hot-topic-staleness](hot-topic-staleness.md) | Why replicas fell behind | Its feeders are replaced by [replica-tree](replica-tree.md) |
| [replica-tree](replica-tree.md) | Replicas follow each other along a tree | Stands; [replica-lists](replica-lists.md) replace its pools, and [stripes](stripes.md) its whole topics |
| [replica-start](replica-start.md) | Replicas start sooner, and download from each other | Stands |
| [replica-lists](replica-lists.md) | The directory draws lists of replicas by region | Stands, as amended by [directory-review](directory-review.md) |
| [regional-replicas](regional-replicas.md) | Each region has its own demand and tree | Stands, as amended by [regional-replicas-review](regional-replicas-review.md) |
| [regional-replicas-review](regional-replicas-review.md) | Review of the regional replicas | Its fixes stand |
| [replica-overload](replica-overload.md) | Replicas keep up with changes that exceed a bundle | Stands |
| [replica-capacity](replica-capacity.md) | Referrals and introductions reach the replicas that a load has started | Stands |
| [lookup-collapse](lookup-collapse.md) | Refused lookups spare the roots of the tree, and start no replicas | Stands; the collapse itself was not reproduced |
| [read-path-overload](read-path-overload.md) | Cheap refusals and paced replicas | Stands; the move to new replicas and the deferred hedges were reverted |
| [stripes](stripes.md) | A replica of a large topic holds one stripe | Stands |
| [stripes-review](stripes-review.md) | Review of the stripes | Its fixes stand |
| [shared-stripes](shared-stripes.md) | Small topics share regional servers | Stands, as amended by [shared-stripes-review](shared-stripes-review.md) and [shared-servers-under-load](shared-servers-under-load.md) |
| [shared-stripes-review](shared-stripes-review.md) | Review of the shared stripes | Its fixes stand |
| [shared-servers-under-load](shared-servers-under-load.md) | Seekers leave crowded shared servers | Stands |

## Network and interfaces

| Entry | Subject | Today |
|---|---|---|
| [transport](transport.md) | Datagrams with parity for calls, and QUIC for bulk | Stands, except its quotas and pacing: see [load-control](load-control.md) |
| [overload](overload.md) | Retry budgets and shedding | Replaced by [request-engine](request-engine.md) and [load-control](load-control.md) |
| [load-control](load-control.md) | One admission stage and one egress scheduler | Stands |
| [cpu-quota](cpu-quota.md) | Servers drop excess lookups in the kernel | Stands; its throttle of seekers was not adopted |
| [resource-exhaustion](resource-exhaustion.md) | Bounds on what valid input can occupy | Stands, except its order of writes: see [mempool](mempool.md) |
| [connectivity](connectivity.md) | Port mapping and relays | Stands |
| [health](health.md) | A node's own lookups decide its readiness | Stands |
| [http-api](http-api.md) | One service behind the command line and HTTP | Stands; tokenless writes are now [limited by user](bugs/l27-loopback-api-without-a-token.md) |
| [javascript-package](javascript-package.md) | The Go seeker as WebAssembly | Stands |
| [libraries](libraries.md) | The choice of libraries | Stands; [pure-go-pairing](pure-go-pairing.md) and [signature-checks](signature-checks.md) add to it |
| [pure-go-pairing](pure-go-pairing.md) | Pairings without cgo | Stands |

## CPU time and memory

| Entry | Subject | Today |
|---|---|---|
| [signature-checks](signature-checks.md) | A vector kernel for Ed25519 | Stands |
| [certificate-cost](certificate-cost.md) | Cheaper certificates | Three changes stand; the others were not adopted |
| [request-path](request-path.md) | A cheaper path for each request | Two changes stand; the others were not adopted |
| [datagram-path](datagram-path.md) | Short handlers run on the socket's reader | Stands, as amended by [cpu-at-full-size](cpu-at-full-size.md) |
| [cpu-at-full-size](cpu-at-full-size.md) | The profile at full size | Its changes stand |
| [cpu-in-overload](cpu-in-overload.md) | Fewer decompressed keys and trie walks | Stands |
| [cpu-at-scale](cpu-at-scale.md) | CPU time, bytes and datagrams per lookup at half the target | Its cached stripe routes stand; its single ballot per stripe is shelved |
| [tree-layout](tree-layout.md) | Fewer cache misses in the Merkle tree | Stands |
| [lookup-cpu](lookup-cpu.md) | Fewer probes and allocations per lookup | Stands; its residue witness was removed |
| [memory](memory.md) | Smaller caches and runtime settings | Stands |

## Testing

| Entry | Subject | Today |
|---|---|---|
| [history-checker](history-checker.md) | Guarantees are checked from clients' histories | Stands |
| [promise-check](promise-check.md) | The promises of version 4, the upgrade and the partial bound, checked from outside | Measurement |
| [distributed-check](distributed-check.md) | Every host checks its lookups, from compact extracts | Stands |
| [scenario-runner](scenario-runner.md) | A schedule instead of a controller | Stands |
| [adversary-and-simulation](adversary-and-simulation.md) | Spin models, an adaptive coalition and a seeded simulation | Stands |
| [lookup-trace](lookup-trace.md) | Every lookup can be traced by phase | Stands |
| [ci](ci.md) | Three phases on reserved cores | Stands |
| [test-margins](test-margins.md) | How far each random quantity is from its test's bound | Measurement |
| [promises-checked](promises-checked.md) | An independent check of the promises | Measurement |
| [test-networks](test-networks.md) | Why there are five in-process test networks, and not three | Stands |

## Measurements

| Entry | Subject | Today |
|---|---|---|
| [baseline](baseline.md) | The direct sweep over QUIC | Measurement |
| [one-machine-scale](one-machine-scale.md) | 20,000 peers on one machine, with version 1 | Measurement |
| [full-scale-start](full-scale-start.md) | The first starts of 40,000 peers | Measurement |
| [kademlia-comparison](kademlia-comparison.md) | The comparison with Kademlia | Its method stands |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the third release's fixes cost | Measurement |
| [five-regions](five-regions.md) | Lookups in five regions, before and after | Measurement |
| [where-the-time-goes-cdaa3aa](where-the-time-goes-cdaa3aa.md) | The third release at full size | Measurement |
| [where-the-time-goes-tree](where-the-time-goes-tree.md) | The same with the replica tree | Measurement |
| [where-the-time-goes-lists](where-the-time-goes-lists.md) | The same with regional lists and shared stripes | Measurement |
| [where-the-time-goes-stripes](where-the-time-goes-stripes.md) | Stripes, at half the target | Measurement |
| [where-the-time-goes-target](where-the-time-goes-target.md) | The target, and real faults | Measurement |
| [target-exclusion](target-exclusion.md) | Overload delayed first registrations by over 60 s, so complete results lacked them | Open |
| [target-burst](target-burst.md) | Why the burst of the target failed, and did not recover | Measurement |
| [directory-and-kademlia-figures](directory-and-kademlia-figures.md) | A million peers, Kademlia, idle peers and each interface, with version 4 | Measurement |
| [second-release-figures](second-release-figures.md) | Faults, overload, Kademlia and each interface, before version 3 | Measurement |
