# Review of the directory's version 4

The review took the view of a lying host, provider or authority. Its subjects were [long leases and larger cohorts](fuller-cohorts.md),
[replica lists](replica-lists.md) and [background snapshots](ledger-snapshots.md). Each finding has a test that failed before its fix.

## Findings

| Finding | Cause | Fix |
|---|---|---|
| **One lying authority could fork a directory that runs both releases,** and make a stored chain fail its replay. | Whether a batch decodes decides whether its header signature counts. Release cdaa3aa ignores a header's keys 17 and 20 to 22, which now have types, and accepts any number of cohorts. | `version3Batch` freezes that release's types. |
| The same, without any new key. | `codec.Decode` allows 16 bytes of memory per input byte. `Claim`, `PresenceVote` and `Header` had grown, two of them by fields that are not even encoded. cdaa3aa skipped a test batch from 486 nil descriptors on, and this release from 468. | The same. The test pins the 486. |
| **A network could return from version 4** without a liar. | Only `CheckVote` refused it, before the activation. An approval of version 2 and the automatic vote for 4 fit on one ballot, and one block applied both. | It is a replicated rule. The ledger's code for a return is deleted. |
| **A provider could vanish from complete results** after a request for a shorter lease. | A full cohort defers that request. The renewal of the held ticket then asked for the shorter lease too, and was deferred until the ticket expired. Each failed attempt of the change also postponed that renewal. | Only the waiting change asks for it, and it postpones nothing. |
| An authority's page offers could fall behind without bound. | Each draw started a sender, and none was cancelled. With 65 stripes and five regions a draw takes 52 s to send (calculated), and liars can cause one every 20 s. Five draws of 1 s ended 4.5 s after the last. | Superseded pages are skipped. |
| One host could fill an authority's queue of 4,096 hosts. | Each check-in with a new run ID queued it again. | A host is queued once. |
| 64 false offers made a host miss its slot. | They displaced the authority's only offer while it waited for its header. | One queue per authority, and one for all others. A common queue for the authorities, the first fix, failed with a lying one. |
| A liar could make a host waste its only forwarding of a page. | The host passed on the liar's generation 0, so hosts without the header dropped the page. | It names its own header's generation. |
| A cohort of 238 seats needed 380 waiting providers for a drain, instead of 256. | The probes' rate assumed `cohort_size` seats. | It uses the cohort's seats. |

The first two findings outlast this release: **the memory size of every type in a batch is part of the protocol.** The next version must freeze `extendedBatch` in the same way.
Refusing such batches in `ProcessProposal` would not do, because three old authorities decide a block without the new one.

## Measured and not changed

**Urgent handovers.** Ten seats, links of 10 Mbit/s up and 50 ms, 4 s from header to activation, in virtual time, one run each:

| State | Units, of a capacity of 4,096 | Listings fail |
|---|---|---|
| 4,096 or 8,192 minimal records | 4,096 or 8,192 | never |
| 8,192 records with 200 bytes of payload | 8,192 | never |
| 1,024 or 2,048 records of 1.5 kB | 4,096 or 8,192 | never |
| 4,096 records of 1.5 kB, the most that tickets admit | 16,384 | until 17 s after the header |

The last state needs a cohort that the directory has failed to relieve. A lead of 10 s would cover it, but could make the next rotation
13 s late (calculated), and a header that is over 8 s late refuses lookups too.

**Liars that give up later slots** get more than the 27% that was first measured. Here they hold 20% of the hosts, keep only the first quarter of a front, at most 64 slots,
and are otherwise absent for one draw per epoch. Their share of those slots over 40 epochs:

| Hosts in the region | 2 lists | 8 lists | 65 lists |
|---|---|---|---|
| 600 | 33% | 39% | 37% |
| 4,000 | 40% | 38% | 40% |
| 40,000 | 21% | 31% | 31% |

Honest hosts with a later slot are no candidates, and liars are. Two fixes were considered and not built. If a vacancy could take a host from a later slot, small regions would move up to twice as many replicas.
If a host that left were barred for a term, a partition would hand the lists to the liars. Neither lowers the worst case, because liars that choose one region already get a majority of its lists. Lists affect only latency.

**A shorter lease needs the directory.** cdaa3aa could shorten a lease to 120 s during an outage of the authorities. A ticket that admits that cannot count half, so from 240 s down it now waits, and the saved advertisement stays listed.

## Tried without result

| Attempt | Result |
|---|---|
| 3,438 blocks of cdaa3aa's ledger tests, each executed by both releases from the same state | equal states, in versions 2 and 3 |
| 7,878 blocks of this release's tests, each also executed on a ledger that was restored from a `StateCopy` | equal states |
| 13,000 fuzzed batches, with a header with sections among the seeds | no panic; each snapshot equals the state |
| A record with 128 units, which would set the flag of `slotUnits` | `min_lease_ms` is at least 4 s and cannot change, so the most is 30 |
| The sign bit of `Grant.ExpiresAt` | A negative expiry admits nothing. Grants are compared only for one record, so a later ticket that admits less replaces no other. |
| 600 random claims for long and short leases, with releases and expiry | the load always covers every valid ticket |
| More due writes per unit with long leases | Renewals are due after 80 s instead of 40, and changes after 100 s instead of 50 (read, not run). |
| 600 peers, whose 16 cohorts of 64 seats become 17 of 70 | No listing failed or lacked a record, and each receipt had its own cohort's quorum. Only the text of `NotSavedError` before any reply still assumes `cohort_size`. |
| Round trips that change in every block | Two hosts of ten suffice for a list header every 20 s, because changes count, not hosts. The cohorts are the same in number and start at the same times. An urgent header can wait about 8 s behind one (calculated). |
| Lists of 65 stripes for 983,040 hosts | 1.1 s per draw |
| Offers as an amplifier | A host passes a page to 31 listed hosts once per draw. |
| The background snapshot against later blocks, a stop and a replaced chain | No race in the packages' tests. Each path that moves the chain directory first waits for the save, and blocks are pruned only after it. |

A serving peer caches 256 draws of lists. One that reads the lists of dozens of topics in all regions can evict its own page, and then lacks that slot until the next draw. No other peer can cause that.
