# Checking the guarantees from client histories

All figures come from one 32-core machine that was shared with other runs, at load averages from 30 to 1,000.

## Problem

The largest run returns 4.5 million samples of 50 records on up to 1,000 hosts, and only tens of megabytes can
be collected afterwards. Every answer must be checked. Under churn, nobody outside a cohort knows the exact
population of a snapshot, yet the fairness tests need an expectation.

## History format

| Option | Size of the largest run | Outcome |
|---|---|---|
| Every returned record in full | about 90 GB (calculated) | not built |
| Provider indexes, with records verified during the run | about 0.5 GB (calculated) | not built: verification would count as the run's CPU time |
| 8-byte fingerprints, and each distinct record once per process | about 4.5 GB of lookups (calculated) | chosen |

None of these can be collected, so the check moves to the data: writes are collected and distributed, and each
host returns a tally. That also made a binary format unnecessary. With JSON lines, recording a 50-sample with
16 shards takes 13 µs including an unbuffered `write` (`BenchmarkWriteLookup`), and one core checks 23,000
lookups per second (`BenchmarkCheck`, `GOMAXPROCS=1`).

## Fairness under churn

The tests condition on the draws that hit providers whose presence the history proves. Those were 99.9% of
draws at 15% hourly churn and 99.6% at 150%, but only 54% in `handover.json`, whose topic shrinks to 10
providers with one replaced per second.

Calibration: 200 seeds of a fair reference sampler under churn, 3,000 samples each. No run failed. The
chi-square p-value was below 0.05 in 12 runs and below 0.5 in 98. The z-scores of captures and of overlap had
standard deviations of 1.05 and 0.96.

The per-sweep tolerance grows by one per lease that can have lapsed, which on 30,000 providers is about 15 and
excludes nothing. `replacement_rate` closes that gap: a sampler that ignores shards passes every single sweep
of its test and fails this check.

## Mistakes in the checker

- **The capture rate failed a fair sampler at 40% and 50% liars.** It observed 96.3% of samples with 17 or more
  attackers against a hypergeometric 95.0%, with an exact attacker share. Ground keys crowd attackers into few
  shards, and stratification then narrows the distribution. That lowers the rate at 20% liars (0.09% against
  0.32%) and raises it once the mean exceeds 17. The binomial limit holds only from one above the mean, so the
  threshold now moves there. A reference sampler reproduced the failure (1,000 captures against 833) and passes
  now, while its biased variant fails. A second reader checked the change. With ground keys the limit is loose.
- **The busiest peer was a liar.** The 14 highest senders of the one-hour run, up to 56 Mbit/s, were all liars.
  Liars are now reported separately.
- **The first sampler that concentrated attackers was not detected**: z = 4.3 in 3,000 samples is below the
  run's significance level. The test now concentrates them in one sample of five instead of one of ten. Short
  runs detect only gross defects of this kind.

## Mutants

One run each, 100 peers, 40 s. Every control had zero violations.

| Defect | Result |
|---|---|
| Redraw after a timeout | 21.88% attackers in a population of 20%; the control had 20.07% |
| Sign before fsync | 110 `superseded_record` |
| Stale snapshot called complete | 507 `stale_snapshot` |
| The same with a false snapshot time | 240 `missing_provider`, 591 `superseded_record` |
| Tombstone dropped, submissions replayed | 163 `superseded_record` |

The redraw mutant first survived, because QUIC handshakes saturated the machine and 34 of 9,000 samples were
complete. Zero violations mean little without `complete_fraction` and `checked`. The scenario now uses datagrams.
It survived again with 20.26% once seekers avoided servers that had failed. With random server selection, which the
control also gets, three runs had 20.90% to 21.51%.
The fsync mutant shows as revived withdrawals; restarted providers advertise again, which repairs lost registrations.

## Defects found in the system

None gave a wrong answer.

| Symptom | Cause | After the fix |
|---|---|---|
| No complete lookup within 24 s of restarting all peers with 160 seats; 40 seats took 6 s | Every seat queried every other each 1.5 s and discarded replies older than 2 s. The peers' memory rose from 1.4 to 5.3 GB. | 11 s |
| The stale-snapshot mutant stopped producing violations | A new backoff let the snapshot search use the whole timeout, so no time remained to fetch a partial sample | Detected again; the acceptance test now requires providers in a partial sample |
| Honest peers sent 30 to 62 Mbit/s around outages | Probably proposals resent every 200 ms to seats that were catching up | Still 29 Mbit/s for 10 s after a mass restart |

The 2,000-peer devnet failed to start within 4 minutes once, with 1,495 of 1,500 registrations saved, at a load
average of 250. The cause of the last five was not found. The next attempt, on later code and about 14 free
cores, stalled for 106 s, started after 157 s and passed every acceptance test.

Two slow recoveries remain. Both were measured in `faults.json` on eight 8-core machines, with zero violations.

- **Power loss at a handover** took over 20 s. A smaller reproduction took 11 and 14 s. Its seat dumps show a
  split 8 s after the handover, and two seals of the generation in between: one with the inherited gap and one
  without. Successor seats then hold three different gap lists, and sign together only once these converge.
- **Losing half the peers for good** took 274 s. Half is below the 60% fence, so lookups are incomplete until
  the old header expires and the longest lease has passed. The scenario first had the default header lifetime
  of one hour and could not recover at all; it now uses 150 s. With defaults the wait is up to 70 minutes.

## One-hour runs

Two runs of `soak.json` had zero violations, and 0.85% and 0.89% of returned providers were offline. They were
99.1% and 99.3% complete. All failures of both fell in the same two minutes of wall time, when other runs
raised the load average above 500.

| First run, MiB | 0 min | 15 min | 30 min | 45 min | 59 min |
|---|---|---|---|---|---|
| Memory of 1,000 peers | 618 | 1,157 | 1,126 | 1,261 | 1,329 |
| Memory of 4 authorities | 310 | 370 | 396 | 428 | 476 |
| Disk of 4 authorities | 19 | 100 | 177 | 187 | 211 |

The peers' disk use cycles between 60 and 110 MiB with each epoch, and their memory varied between 1,120 and
1,400 MiB in the last 12 minutes. The authorities' disk use stayed between 184 and 216 MiB then. Their resident
memory did not level off. One authority's live heap was 41 MB at the end, over half of it LevelDB buffers; a
longer run is needed to tell filling caches from a leak.

## What the checker missed

It skipped the shard counts of reads by ID. A separate script did not, and found 38 of 5,223 complete ones in a run of
`faults.json` that reported 0 for unavailable shards, and so a false population. The answers about the requested providers were
right. Such a result now describes only the shard that it read. The checker flags the old history, so earlier fault runs with "no
violation" probably had this defect too.

The few "unsaved" writes of fault-free runs were renewals that the provider withdrew within a second. A write now ends when its
replacement is saved. Ignoring such writes altogether, our first fix, would have hidden the wait of a record that is signed again.

## Ground truth from running providers

The checker required a provider only while it held a receipt for a live record. A cohort that saved nothing was therefore
never wrong: `withdrawal-wave.json` on d8e7626 was 100% complete with no violation, although 452 writes went unsaved.

| Option | Result |
|---|---|
| Require every record that a provider signs | Rejected on paper: an isolated provider signs records that nobody can receive. |
| Infer "trying" from the signed records | It needs no new event, but a provider that gets no ticket never signs, so a ticket flood stays invisible. |
| Record the operator's calls (`intent`) and each disconnection (`outage`) | Chosen. |

With the old rounds (5c313f8), the same scenario then failed `excluded_provider` in 95 of 631 lookups.

A sample shows only counts, so a missing provider can hide behind a concurrent arrival in the same shard. Listings, reads by
ID and the uniformity test have no such gap.
