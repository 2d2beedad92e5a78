# Review of the sampled roster and the redraws

The code was read against [spec/roster-sample.md](../spec/roster-sample.md) and [spec/redraws.md](../spec/redraws.md). Each finding had a test that failed before its fix.

## Findings

| Finding | Fix | Test |
|---|---|---|
| After an outage of the directory, all cohorts were drawn from the old sample, which refuses every newcomer | No seats from a sample of three epochs; see below | `TestNoSeatsAreDrawnFromAnOutdatedSample` |
| With private addresses each key is a slot, and no cap counts idle keys. An address could collect tokens for many keys and fill its cap with selected ones: 15 times its share among a million hosts. `init` gives a private network such caps | Those networks keep a full sample | `TestCappedPrivateNetworkKeepsTheSampleFull` |
| An authority votes with a clock error of up to 30 s, but the freeze allows for 3 s. A slow one backdated the hosts that appeared after the seed, and f liars need only that vote. A fast one issued tokens that stayed useless for as long as its error | A first sight is no earlier than the ledger's time, and a renewal moves it out of the future | `TestClockErrorNeitherAdmitsNorExcludesAHost` |
| Vacant list slots were drawn among former holders, and among whoever had joined the next sample first. Each join phase also caused a draw | Only the active sample fills them; see below | `TestOnlyTheActiveSampleFillsVacantListSlots`, `TestHostsThatJoinTheNextSampleCauseNoListDraw` |
| An idle peer reported that it was not admitted, with an error, whenever it joined a sample: 35 and 23 of 160 peers within 8 virtual minutes | It keeps its expiry while the offer is pending | `TestPeerStaysAdmittedWhileItJoinsASample` |
| A host that waits for the next sample could make an authority record the runs of any number of keys | Only keys of the ledger are recorded | `TestKeysOutsideTheLedgerTakeNoMemory` |
| A seat holder that checked in over its other IP version got a provider's interval, which exceeds the absence timeout | It keeps its role | `TestHostThatKeepsItsSeatKeepsItsRole` |
| A snapshot failed once a map beside the members, such as the former ticket holders, had over 2^20 of the 2^21 keys | The copy has the limit of the state | not kept: a million entries for one call |

## An outdated sample

Liars stay, and 15% of the others are replaced per hour. Without a sample, the newcomers are on the roster within a minute of the directory's return. With one, the liars' share of the first draw was (calculated):

| Age of the sample | 15 minutes | 1 hour | 4 hours | 10 hours |
|---|---|---|---|---|
| Liars | 20.6% | 22.5% | 31.3% | 52.8% |

| Option | Verdict |
|---|---|
| Draw at once, and again when the next sample starts | The first cohorts can exceed the liar bound |
| A full sample after an outage | It admits the first 131,072 hosts, and liars are the fastest |
| **A header that only seeds a sample, and seats once that has started** | Costs time |

The new sample gets two leads, because peers do not poll for a late one, and 98% of the survivors says nothing about the newcomers. With 160 real peers and a real authority in virtual time (one run each), cohorts
were drawn 7.5 minutes after an outage of 20 minutes, and 9 minutes after one of 65; the seed came after 3 and 3.5. In the first case the old cohorts run meanwhile. In the second they have expired, so the network is down that much longer.
Running cohorts never expire for a sample: in their last minute, successors come from the old one.

## Replica lists

`newPopulation` with 40,000 hosts, a sample of 1,024 and two lists, for four hours. Liars join a sample at once, and the others after 10 to 70 s. One run each:

| Vacancies go to | Liars among the new holders | Liars among all holders | Draws | Largest roster |
|---|---|---|---|---|
| the whole roster | 20.7% | 21.9% | 57 | 5,196 |
| the active sample | 20.1% | 20.6% | 48 | 3,106 |

A list has half of the candidates, so these lists shrank from 2,048 to 512 slots. With the default sample, that shortens a list of 2,048 only in a region with under 6% of the hosts.
The guess was a far larger gain from joining first. It needs a draw in the seconds before the honest hosts arrive, and draws wait for a rotation that is within 20 s.

## Read without a finding

- **Tokens** are bound to the authority, the network and the address or /64. A /48 has no more slots than it had keys.
- **The probe** goes only to the IP address that a cookie has proven, and a lying authority knows only its own nonce.
- **Steering** the estimate changes the threshold for all hosts alike. Notices of liars that leave one sample and join the next are offset at its start.
- **Determinism:** the rules use no float and no clock, and the loops over maps commute. None applies before version 4.
- **Stall votes** are cut to the cohorts of the latest header before they are stored, and version 3 decodes none.

## A second reading

These faults of the rule for outdated samples each had a failing test on a ledger with 256 hosts and a sample of 64.

| Finding | Fix | Test |
|---|---|---|
| If no host of the sample returned, no sample was seeded, and the sample refused all others: no draw ever followed | An empty, outdated sample gets a successor from an epoch before the expiry | `TestNewcomersRestoreACollapsedSampleBeforeSeatsAreDrawn` |
| After a collapse, that seed comes too late for the exception of the last minute. Seats were drawn among 2 survivors while the newcomers joined, and liars are the likeliest survivors | The exception needs 40% of the expected hosts. The cohorts can expire a few minutes before their successors start | the same |
| A barrier is drawn from any sample, and now waits for a new one. A ban in that time recreated its cohorts, which then ran with members from a sample of four hours | No amendment until the sample starts | `TestBanStartsNoCohortOfABarrierFromAnOutdatedSample` |

The first fix alone harmed authorities that are cut off from all hosts. Each empty sample doubled the threshold, up to a full sample, which admits the fastest hosts at the heal. A sample that had started empty also left the others
less than two leads. So the threshold stays, and the join begins with the first host (`TestEmptySamplesGiveTheFirstHostsNoAdvantage`).

The rules for first sights and for vacant list slots were read again without a finding.

## Open

- By reading: a restored ledger issues nothing before its barrier, which needs a host of the adopted sample. If none of them ever returns, it halts.
- By reading: a change of the authorities, or a barrier that seeded no sample, still allows an amendment that starts the barrier's cohorts.
- No sample is seeded while draws are postponed. If over 60% of the hosts are replaced at once, the newcomers do not restore the roster until an epoch before the cohorts expire.
  Seeding earlier in a collapse would let the tokens of a partition's far side expire, and start a race at the heal.
- An idle peer learns of a new public address, or that it is no longer reachable, after up to 20 minutes, and a provider outside the roster after 5.
- One key can collect the tokens of all its addresses, so liars solve puzzles only for the selected ones.
