# Journal

Each entry records one decision as it was made, with the options that failed. Entries are not updated afterwards; this index says what still stands.

| Entry | Decision | Stands? |
|---|---|---|
| **Directory** | | |
| [membership](membership.md) | authorities agree on the roster in a replicated ledger | yes |
| [seed](seed.md) | a shuffle seed that one authority can neither predict nor choose | yes |
| [admission](admission.md) | address and subnet caps, and a small puzzle | yes |
| [cohort-size](cohort-size.md) | 160 seats for 20% liars | yes |
| [capacity](capacity.md) | plan splits and cohorts from tickets | yes, refined by ticket-shares |
| [ticket-shares](ticket-shares.md) | limit and queue tickets per subnet | yes |
| [rotation](rotation.md) | redraw cohorts one after another | yes |
| [governance](governance.md) | change policy and authorities by ballot | yes |
| [block-time](block-time.md) | date the ledger independently of CometBFT's block time | yes |
| [directory-load](directory-load.md) | check-ins and tickets for 200,000 peers | yes |
| [header-distribution](header-distribution.md) | peers serve headers and descriptors | in part: see near-servers and introductions |
| [withdrawal-memory](withdrawal-memory.md) | the ledger remembers withdrawals | yes |
| [version-gate](version-gate.md) | activate new rules once all authorities run them | yes |
| [directory-migration](directory-migration.md) | carry the version 1 ledger over | yes |
| **Cohorts and writes** | | |
| [checkpoint-rounds](checkpoint-rounds.md) | one proposer per round | no: certified-lanes |
| [proposal-fan-out](proposal-fan-out.md) | smaller proposals | no: certified-lanes |
| [handover](handover.md) | the handover of version 1 | no: certified-lanes |
| [certified-lanes](certified-lanes.md) | each coordinator appends to its own lane | yes |
| [manifests](manifests.md) | manifests have their own certificates | yes |
| [fence](fence.md) | fence a cohort that cannot seal | yes |
| [expiry-and-retirement](expiry-and-retirement.md) | expiries never decrease; retired seats stay retired | yes |
| [seat-host](seat-host.md) | one state machine for all seats of a peer | yes |
| [seat-migration](seat-migration.md) | seal the version 1 logs | yes |
| [registration](registration.md) | send a record to a few coordinators | in part: lanes changed its timing |
| [mempool](mempool.md) | flag a range that lacks a due write | the guarantee does; the rules are those of loss-intervals |
| [timer-log](timer-log.md) | no checkpoint edits a timer | yes, within the model of loss-intervals |
| [completeness-audit](completeness-audit.md) | fixes for six possible wrong answers | in part: timer-log replaced those to the timers |
| [escalation-storm](escalation-storm.md) | bound the forwarding of escalated writes | in part: congestion |
| [round-pacing](round-pacing.md) | pace rounds when CPU time is short | in part: congestion |
| [recovery](recovery.md) | drain a backlog faster | in part: congestion |
| [key-flood](key-flood.md) | pace new tickets | yes, refined by ticket-shares |
| [loss-intervals](loss-intervals.md) | one model of loss | yes |
| [congestion](congestion.md) | waivers suspend escalation | yes |
| [waiver-renewal](waiver-renewal.md) | keep the full pass, and keep waivers from lapsing | yes |
| [restore-during-gap](restore-during-gap.md) | a gap does not prove that a withdrawal is absent | yes, extended by withdrawal-memory |
| **Lookups** | | |
| [sampling](sampling.md) | a sample is a function of a snapshot and a private seed | yes |
| [sample-proofs](sample-proofs.md) | offline proofs and public draws | yes |
| [tag-filters](tag-filters.md) | certified ranks per tag | yes |
| [read-path](read-path.md) | pin, then fetch: two round trips | yes; request-engine replaced its retries |
| [replicas](replicas.md) | whole-topic replicas from one pool | in part: replica-tree |
| [hot-topic-staleness](hot-topic-staleness.md) | keep replicas current under load | in part: replica-tree |
| [replica-tree](replica-tree.md) | replicas from all pools update each other; no stripes | yes, refined by replica-start |
| [replica-start](replica-start.md) | smaller downloads; activations report readiness | yes |
| [near-servers](near-servers.md) | prefer near servers; seekers need no descriptors | yes |
| [clock](clock.md) | take the time from all authorities | in part: introductions |
| [first-lookups](first-lookups.md) | fewer round trips for a new seeker | in part: introductions |
| [introductions](introductions.md) | one exchange with one authority | yes, refined by time-proof-overlap |
| [time-proof-overlap](time-proof-overlap.md) | fetch a first sample while the time is proved | yes |
| [false-hints](false-hints.md) | a failing lookup draws servers from the descriptor | yes |
| [lookup-tail](lookup-tail.md) | near servers overtake distant calls | yes |
| [listing-speed](listing-speed.md) | a faster JSON decoder and larger pages | yes |
| **Transport and load** | | |
| [transport](transport.md) | datagrams with parity for calls, QUIC for bulk | yes; load-control replaced its quotas |
| [overload](overload.md) | a retry budget and a circuit breaker | no: request-engine and amplification |
| [request-engine](request-engine.md) | one engine for hedges and retries | yes |
| [amplification](amplification.md) | bound the calls of each failing lookup | yes |
| [load-control](load-control.md) | one admission stage and one egress scheduler | yes, with fewer heuristics |
| [transport-heuristics](transport-heuristics.md) | delete heuristics without a gain of their own | yes |
| [cpu-quota](cpu-quota.md) | shed lookups before rounds | in part: congestion |
| [resource-exhaustion](resource-exhaustion.md) | bound what valid input can occupy | yes |
| [connectivity](connectivity.md) | port mapping and relays | yes |
| **CPU time and memory** | | |
| [lookup-cpu](lookup-cpu.md) | tune single functions | no: request-path and signature-checks |
| [request-path](request-path.md) | fewer wakeups and allocations; the codec stays a library | yes |
| [signature-checks](signature-checks.md) | a vector kernel for Ed25519 | yes |
| [certificate-cost](certificate-cost.md) | lazy checks of manifest certificates; the floor of a lookup | yes |
| [threshold-schnorr](threshold-schnorr.md) | keep BLS certificates | yes |
| [tree-layout](tree-layout.md) | fewer cache misses in the Merkle tree | yes |
| [memory](memory.md) | smaller bounds for what grows slowly | yes |
| **Libraries and interfaces** | | |
| [libraries](libraries.md) | the choice of libraries | yes, except for the vector kernel |
| [pure-go-pairing](pure-go-pairing.md) | a second BLS backend without cgo | yes |
| [storage](storage.md) | an append log instead of a database | yes |
| [http-api](http-api.md) | one service behind HTTP and the command line | yes |
| [health](health.md) | health is the result of a lookup | yes |
| **Testing** | | |
| [baseline](baseline.md) | the first build to compare against | yes |
| [scenario-runner](scenario-runner.md) | one runner for any number of machines | yes |
| [history-checker](history-checker.md) | check the promises from client histories | yes |
| [adversary-and-simulation](adversary-and-simulation.md) | a model, an adaptive coalition and a cheap simulation | yes |
| [kademlia-comparison](kademlia-comparison.md) | tune Kademlia before comparing | the method does |
| [one-machine-scale](one-machine-scale.md) | 20,000 peers on one machine | the method does |
| [full-scale-start](full-scale-start.md) | 40,000 peers on real machines | in part: congestion |
| [test-networks](test-networks.md) | the real transport in every virtual-time test; one thread under the race detector | yes |
