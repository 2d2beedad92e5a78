# Keeping waivers valid in a slow cohort

This entry continues [congestion](congestion.md). Runs used reserved cores of a busy 32-core AMD EPYC machine, and a build with message counters.
No run had a violation. Most changes were measured only in the groups below.

## Problem

Since the [full pass after a waiver](loss-intervals.md), `starvation` recovered in 26 to 43 s, and on slow machines was down before its fault.
One core instead of two reproduced that in 5 of 5 runs. The first waiver took 5 to 10 s to certify, and lasted 9.5 s. At its expiry,
all 720 waiting providers began to call all 160 members. Those 10,000 calls/s used the whole core, so no further waiver arrived in time.

## Rejected: a sample after a waiver

The plan was that calls carry the waiver and members adopt its interval. But a member that sheds a call never reads the waiver. If all honest members
but one signer shed, and the sample misses that signer, it completes a quorum with the members that did not sign. `WITHOUT_FULL_PASS_BUT_ADOPTION` in
`spec/waiver.pml` is the counterexample. A provider cannot tell such members from silent liars, so only a newer waiver can replace the pass.

| other option, not built | why not |
|---|---|
| A waiver lasts until a second certificate releases it | Liars can hide the release, and then provoke full passes by acknowledging |
| Call only the signers | It saves a third of the calls, and leaves no margin for lost ones |
| Back off the passes, with loss intervals that grow to match | A member that has acknowledged still needs each new record on time |
| Every waiver lasts 25 s | One departed provider would flag for 30 s after any brief congestion |

## Decision

The full pass stays, and now starts without a sample. Waivers must therefore not lapse. Removing each loop exposed the next:

| loop | calls/s | change |
|---|---|---|
| A provider polls a lying coordinator, and its sample takes over 500 ms | not counted apart | It polls 8 members before the expiry |
| Certifying takes 3 to 11 s of a waiver's 10 | 5,000 to 15,000 | The proposer extends it by up to 15 s, following its queue wait |
| Half of the members are not congested yet when the request arrives | 2,000 | They keep the request until they are |
| The first waiver arrives almost expired | 6,000 | The proposer discards it |
| A coordinator with a small pool waives only renewals | 8,000 | The next proposer ignores a waiver that does not cover its writes |
| Restarted providers accept no waiver for renewals | 17,000 | Their early renewals count as changes |
| Restarted providers escalate to earlier owners, since no coordinator shows a state | 6,000 | It shows one during its catch-up, and to a first attempt under a waiver |
| A replaced cohort issues no waivers, and so cannot certify its seal | 8,000 to 16,000 | It issues them until it has a seal |

Successive waivers also merged into one loss interval, so 45 s of congestion flagged every checkpoint although no write had waited that long. After a handover,
22 s sufficed. Each waiver must cover its providers by itself, because signers change, so the merge was needless. A waiver now reaches back only to the oldest waiting write.

## Results

Recovery of `starvation` on two cores, in seconds. Most runs ended 30 to 40 s after the fault.

| build | recovery |
|---|---|
| 4d158c8, while the other cores were mostly idle | 0 4 11 |
| no sample, and polls | 15 29, once over 35 |
| + separate intervals, extensions, batches in a stall, one header poll per provider | 7 8 21 |
| + requests that wait for the congestion | 0 4 9 |
| + the remaining rows | 0 0 1 |
| final | 0 0 0 0 3 3 4 5 5 5 6 |

| scenario | 4d158c8 | after |
|---|---|---|
| `starvation` on one core: writes saved per second before the fault | 0 to 1 (2 traces read) | 12 to 42 (3 read) |
| The same: recovery | none in 5 runs | 43 s; over 50 s in 3 runs |
| `starvation` with 60 loops; with 30 s leases | | 13 s; 14 s |
| `starvation` with 15% hourly churn | | 5 s |
| `starvation` across an epoch change | over 58 s | 57 s; 37 s to over 50 s in nine runs of earlier builds |
| `growth` reduced to 400 peers, 2 cohorts and 50 arrivals/s, on 6 cores: complete lookups | 100%, on a quieter machine | 69.5% with polls alone; 99.9% with separate intervals; 100% final, on the quieter machine |
| The same on 4 cores, one run each | 34%, and no write saved from 40 s on | 77%; 16 to 76 writes/s in each 20 s |
| The restart of all peers in `faults`, reduced to 450 peers and 2 cohorts, on 6 cores, 10 s before a handover | 30 s | 45 s without the last three rows; 31 s with them; 36 s final |

The reduced restart shows no gain. The full scenarios were not run.

Wrong guess: that every renewal which is not due comes from a restarted provider. Leftover copies of saved renewals made one waiver general, and the run with
churn then took 32 s. A write now counts only if its provider has asked for a record later than the stored one.

## Limits

- An extension prolongs the flag by as much, if a lease has lapsed or the waiver is old and general. A restart that can have lost a waiver has an interval of 30 s.
- Across an epoch change, the successor gets its first waiver 8 to 20 s after the CPU returns, and has saved the backlog about 15 s later. Before the import it
  takes every renewal for a first record, so its waivers are general, and flag every checkpoint for 20 to 25 s more, up to 15 s of which are the extension. Two things to try: let a request say that it is
  a renewal, and let a successor sign waivers before its activation.
- Waiting providers still send 700 header requests per second. Keys that flood ignore waivers, so `key-flood` cannot gain much; it was not run.
- The mempool, the flag, the registration, the transport and the waivers have about 8,460 lines, where f1cdbf1 had 8,309.

## Liveness failures with 53 liars

| seeds of `limit` | cause | now |
|---|---|---|
| 314, 1067, 4833, 8526 | The simulation kept a task slow after its starvation had ended, for 18 s per pairing. One blocked member leaves no quorum | fixed |
| 4959 | 10 of 12 coordinators lie, and the provider asked only coordinators for its receipt | each retry of a held write also asks one member |
| 525, 4305 | not isolated; 4305 did not reproduce | pass, possibly by chance |
| 524, 4894 | Uplinks of 2 Mbit/s, clocks 2 s apart, and handovers 9 or 18 s apart. Receipts take 10 to 15 s | still fail |

## Audit

A reader that did not write the code proved one more exclusion. A member forgot in a restart that it had reported its waivers, and an extension kept an
older waiver signable for 20 s. With at most f faulty members at a time, both that waiver and a complete checkpoint reached a quorum. A seat's start now counts
as a report. Neither `waiver.pml` nor the censorship search had found it, nor had the first reader of the change.

The price: a seat that starts while its clock is ahead signs no waiver for as long as that step. We rejected lowering the report's time together
with the clock, because a brief backward step would then undo a real report.
