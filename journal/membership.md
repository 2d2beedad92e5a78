# Membership

All figures are from a 32-core AMD EPYC machine that other jobs kept at a load average of 80 to 235.
They overstate the cost on an idle machine.

## Problem

A cohort's signature means nothing unless every seeker derives the same members and no attacker chose
them. The directory must agree on a roster of 200,000 peers while one of four authorities lies.

## Decision

Authorities replicate a ledger with embedded CometBFT. Peers submit no transactions. Each authority
has one batch in flight, which lists what it observed, and an observation takes effect with f+1 equal
votes. A source address or a probe result cannot be proven to a third party, so a vote is the only
form in which it can enter a deterministic state. Only changes are voted on, so check-ins cost no
block space.

Reachability votes carry the port, and admission votes only the IP address. With the port in the
admission vote, a peer behind a symmetric NAT would never collect f+1 equal votes. This was reasoned,
not tried.

Probes use a second socket, because a probe from the check-in socket would pass through the NAT
mapping that the check-in opened. A NAT that filters only by IP address still lets it pass;
`--probe-host` sends from a second address for that case. Only port filtering is tested, with an
emulated filter.

## Measurements

`go test ./internal/authority/ledger -run '^$' -bench Churn -benchtime 1x` executes one hour of
blocks at 15% churn with the production ledger. It excludes networking and CometBFT. One run:

| members | execution time per hour | longest block | transactions per hour | heap | snapshot |
|---|---|---|---|---|---|
| 20,000 | 4.2 s | 0.27 s | 4 MB | 22 MB | 10 MB in 0.15 s |
| 200,000 | 16.7 s | 0.48 s | 33 MB | 145 MB | 45 MB in 1.0 s |
| 900,000 | 68.6 s | 2.2 s | 140 MB | 673 MB | 180 MB in 5.3 s |

Check-ins cost far more than the ledger. One takes 151 to 170 µs on loopback, both ends included
(`-bench CheckIn`, three runs). At one per minute, 200,000 peers would therefore need about half a
core on each authority; that is a projection. Departed keys stay admitted for 2 to 4 hours, so at
this churn the limit of 1,048,576 keys allows about 700,000 online peers.

Four authority processes and four nodes published generation 1 after 2.5 s. They continued after six
rounds of SIGKILL on all four authorities, and published 3 s after two resumed from a 35 s pause.

## Failures and wrong guesses

**Reshuffling as soon as the roster sufficed.** The first rule allowed a reshuffle at a quarter of
the previous roster. After an outage it fired on the peers that checked in first, and 20% liars that
poll fast would have been 80% of them. The rule is now 40%, held for a whole absence timeout. The
first regression test passed without the fix because it examined the following epoch; it now checks
the epoch number.

**Idle CPU.** An idle authority uses 8 to 10% of a core. The suspects were the gossip interval and
the empty blocks. One 30 s run each:

| setting | share of a core |
|---|---|
| gossip sleep 40 ms, empty block every 1 s (chosen) | 9.9% |
| the same with `GOMAXPROCS=2` | 8.5% |
| gossip sleep 100 ms | 9.6% |
| gossip sleep 100 ms, empty block every 10 s | 8.6% |

A profile put 71% in the Go scheduler. CometBFT 0.38's `updateRoundStateRoutine` wakes every 100 µs,
and no setting changes that. A fork was not worth a tenth of a core on four machines.

**Splitting each leaf by itself.** A growing topic caused three generations in a row, because sibling
leaves crossed the threshold seconds apart. Leaves of the same depth that are more than half full now
split together. The gain is covered by a ledger test and was not timed.

## CometBFT behaviour that the code works around

Found by reading version 0.38.27:

- With voting power 1, integer division makes a validator skip block synchronization.
- Its dialer waits up to 3 s at first and backs off to hours, so the authority dials by itself.
- Its state synchronization needs RPC servers and a trusted hash. Authorities instead install a
  snapshot that f+1 of them signed.
- It clears the marker of an installed snapshot at start, and panics if restarted before the next block.
