# Congestion: a backlog of writes kept a cohort down

[hold.md](hold.md) continues this entry with later figures.

## Problem

A provider whose write is late calls all 160 members, every 12 s. Where many seats share a core, those calls took the CPU time that the rounds
needed to save the writes. In `scenarios/write-collapse.json`, 3,000 providers register within 30 s on 6 cores. cdaa3aa saved 5% of its signed records in 180 s, and no lookup was complete.
Members refused escalations only in a stall, or for 5 s after shedding. A cohort that still certified slowly did neither for long.

Two virtual machines were used. The *busy* one is a 2.8 GHz Xeon whose other 26 cores ran unrelated work, with 1 to 3% steal time. The *quiet* one is a 32-core EPYC that ran
ten networks at once on separate cores and one disk, with under 0.3% steal time. Neither has AVX-512 IFMA.

| Share of the peers' CPU time, busy machine, one run each | cdaa3aa | Now |
|---|---|---|
| verifying batches | 9% | 40% |
| certificates, votes and receipts | 8% | 21% |
| submissions and escalations, at the member | 13% | 4% |
| the providers' calls and state machines | 19% | 5% |
| selecting offers, and postponed escalations | 10% | 0.7% |
| offers and forwards, at the coordinators | 7% | 2% |
| reading sockets, and the emulated network | 11% | 4% |

## Step 1: make a late write cheap

| Change | Its own gain |
|---|---|
| Held writes are in heaps, by transition time and by offer order (`mempool/held.go`) | One offer among 3,000 held writes: 0.23 ms instead of 1.7 to 2.3 (`BenchmarkOfferWrites`, three runs). A poll without an offer scans nothing. |
| A submission is parsed and verified outside the driver's mutex, and only one waits for it | not measured alone |
| A seat remembers verified records for 10 to 20 s, so parallel batches, forwards and escalations share one check | not measured alone. In a backlog, 10 to 15% of the certified entries are exact duplicates. |
| A coordinator drops a forwarded record unverified if it has a later copy | not measured alone |
| A failed escalation does not wake the provider's worker | not measured alone |
| One offer per slot during a backlog or a drain, instead of four per second | Offers, forwards and all envelope signatures fell from 14% to 6% of a starved cohort's profile. The second run had three cores and recovered, so this overstates the gain. |

Each checkpoint still takes time linear in the pool, and postponed escalations are still verified under the mutex. Refusals keep both small.

## Step 2: refuse for longer

A member has a *backlog* if three timers of the last 9 s ran 100 ms late, and it has held 16 verified, due writes for 10 s since their real arrival (`mempool/backlog.go`).
Each step of the seat then counts as a shed write, and extends the refusals to 5 s. For 45 s after the last confirmation, refused probes from 256 or more providers do the same.
The held writes would soon be saved, and the evidence with them. So the member keeps verifying and holding up to 32 refused escalations, without an acknowledgement.

### Why the flag keeps its guarantee

1. **The rule creates no new state.** Its only effect on the flag is a call of `refuseEscalations(now, 5 s)`. `ObserveShedWrite` makes the same call once shedding has lasted 5 s. So every
   history with a backlog equals one in which the member's transport shed a write at each of those times, and overloads of any length were already covered.
2. **That call accounts for every refusal.** It opens or continues an overload that starts at least 5 s earlier, and sets `retriedAt` to 10 s after the last possible refusal. Until then the member flags each checkpoint
   in which a refused renewal can have lapsed, every checkpoint from about 45 s after the start, and every seal. A waiting provider starts a pass at least every 7 s, which takes at most 3 s. Its write then
   arrives before `retriedAt`, with a timer from the start of the overload, or is refused within an overload that has not ended. The watermark carries the start across a restart.
3. **Safety does not depend on the evidence, but on when it is read.** A false backlog only refuses and flags more, and a missed one leaves the earlier behaviour. No probe starts the refusals:
   the probes are a sample only if the members that they miss are in the same state as those that they reach. [The first version](#what-a-review-found) broke that.
4. **A sample only adds timers.** It is verified like any held write, and is not acknowledged, so no provider relies on it.
5. **Providers are unchanged.** They see the same overload error as after shedding, so those of cdaa3aa work, and so does any mix of members.

**Liars cannot force it cheaply.** They need late timers at a third of the members, and 16 writes that stay unsaved although each member offers them to a new coordinator in every slot. Flags, seals,
backdated timers and probes confirm nothing. Forged probes can prolong one real backlog to 50 s, as they can prolong a drain. A backlog alone sets no flag until a lease lapses or 40 s have passed.

**Weak points.** On a host that is always short of CPU time the first condition always holds, so a flood of due writes suffices. An attacker that fills the samples with writes that are saved quickly ends
the refusals after 50 s, which costs only the recovery. Members decide separately, so all 12 probes of a pass can reach refusing members and liars while most members accept; the same holds for shedding.

| Check | Result |
|---|---|
| `TestCensorshipSearchWithBacklogs` | no exclusion in 10,000 seeds. If the refusals are not accounted for, 30 of 300 seeds find one. |
| `spec/flag.pml`, `check_backlog` | holds, and fails without the recovery period or without backdating |
| The coalition's simulation, drawn plans | no exclusion in 10,000 seeds. They have unlimited CPU time, and none reached a backlog. Seeds 1642, 3301 and 9348 end early with a receipt later than 15 s, as they did before this work. |
| The same with 0.2 cores, 80 further providers and a starvation | no exclusion in 250 seeds, of which 60 reached a backlog. 55 missed the recovery deadline. Of the first 200, 47 did so before this work. |

All but the model were run again after the fixes below.

### What a review found

| Defect of the first version | Fix | Test |
|---|---|---|
| **An exclusion.** A member confirmed its backlog only when an escalation arrived. If no other provider called, each probed member refused and flagged, and the other members did neither. With 32 delayed writes at 128 honest members that lack CPU time, every checkpoint was complete until a censored 60 s lease had expired. | The seat confirms it in each step. | `TestBacklogFlagsARenewalAtTheMembersThatItsProbesMiss` |
| For 3 s after the refusals had ended, a probe could start them again, at the probed member only. | A probe prolongs only running refusals. | `TestProbeRestartsNoRefusals` |
| A sample passed the admission before and after its verification, and so counted as two probes. | The admission is decided once. | `TestVerifiedSampleCountsAsOneProbe` |
| Each write that a full pool refused made the next escalation index the whole pool again. | Only an offer does. | `TestEscalationToAFullPoolScansNoHeldWrites` |
| **A reverted withdrawal.** See [first advertisements](#first-advertisements-on-a-saturated-disk). | | `TestUndatedRequestYieldsToNoRecordOfAFirstAdvertisement` |

No check in the table above could find the exclusion. The model follows one member. The search has four seats and the drawn plans at most 16, so a provider's 12 probes reach all or most members.
A rule about refusals needs a test with 160 pools.

The review found no way to use the verified-record cache or the two calls of a submission for a wrong acceptance. The cache holds the digest of the whole record, under the one signature rule of its seat, and
vouches for no ticket. The second call repeats the checks of scope, ban and seal. A record that the state already holds enters the cache unverified, which can admit only that same record again.

## Results

`write-collapse.json` on 6 cores. Times count from the start of the measured interval, 10 s after the last provider has arrived. No run had a violation.

| Machine | Build | Last failed lookup | Unsaved records, each replaced by a later one | Escalated calls | Record checks |
|---|---|---|---|---|---|
| busy | cdaa3aa | never recovered in 180 s | 40,067 | | |
| busy | step 2 alone | all 3,000 saved at 80 s, when the run ended | | | |
| busy | both steps | 105 s before the limit on offers; 75 s. All 3,000 were saved. | 5,128; 2,966 | 498,000 in the second | 3.6 million in the second |
| quiet | cdaa3aa | 80 s | 4,498 | 623,000 | 4.2 million |
| quiet | step 1 alone | none | 8 | 106,000 | 3.4 million |
| quiet | both steps | 65 s; none; 65 s | 1,609; 0; 1,473 | 462,000; 17,000; 491,000 | 3.4; 3.4; 3.7 million |

The quiet machine's three rounds differed more than the builds: cdaa3aa ran beside the first figure of the last row, and step 1 alone beside the second, in which the burst caused no backlog.
So that machine does not show how far step 1 goes alone.

`starvation.json` on two cores of the quiet machine, with 24 busy loops per core for 30 s. Seconds from their end to the last failed lookup, of 150 observed:

| Build | Recovery | Escalated calls, thousands |
|---|---|---|
| cdaa3aa | never, 76, 99; each was down before the fault | 899, 275, 462 |
| both steps | 33, 35, 37, 40, 43, 45, 48, 48, 54, 55, 79, 125; five were down before the fault | 56 to 535, median 96 |
| both steps, with epochs of 90 s: handovers 7 and 97 s after the fault | 67, 71, 79, 104, 134, never | 253 to 653 |

**The aim of 30 s is missed.** On three busy cores, a trace showed the backlog saved 12 s after the fault, refusals for 8 s more while the providers learned of their receipts, and then 10 to 15 s of the flag: 34 s.
The last two parts follow from the providers' probe interval. On two cores the first part is longer: a round costs 160 seats about a core-second, and datagrams, mostly refused probes, took about a third of a saturated cohort's CPU time.

**The loop that remains is the handover.** Those runs had three times the escalated calls. We first guessed that a successor's members accept everything until they have held 16 writes for 10 s.
A trace in the simulation contradicts that. It had 160 seats, 32 liars, 720 providers with 60 s leases, two modelled cores, and a slowdown of 25 for 30 s. Each row is one seed, and one traced member per cohort.

| Handover | Liars acknowledge | Recovery | Escalations served | Their modelled CPU time | The successor's member |
|---|---|---|---|---|---|
| none | yes | 26.5 s | 72,000 | 10 s | |
| 13 s after the fault | yes | 71.5 s | 358,000 | 72 s | shed and refused from 3 s after the announcement on, with 25 writes held |
| 13 s after the fault | no | 55 s | 170,000 | 32 s | shed and refused from 3 s after the announcement on, with up to 127 writes held |

The announcement ends the old cohort's drain, which was 6 s from saving everything. Each waiting provider starts a new escalation to the successor, with passes every 2 to 4 s, and in the first of them one acknowledgement
causes all 160 calls. The cohorts then certified nothing for 37 s, or for 15 s if the liars were silent, although both traced members refused nearly all the time. An earlier refusal would therefore gain little, and none was built.
Fewer calls need other rules for providers, on which the flag's timing rests. With 40 seats, 360 providers and 0.4 cores, five of five seeds with a handover were still down after 200 s; the one seed without took 35.5 s.

Healthy writes are unchanged. In 500 simulated seeds with liars only, p50 and p99 are 2.12 and 6.27 s before and after. In `BenchmarkCohort/first-records` they are 1.6 and 2.5 s.
The calls and the CPU time of a single late write were not isolated. A write that is accepted still costs 160 calls, and one that is refused at least 12 per 7 s.

## First advertisements on a saturated disk

A first advertisement wrote four files, and one more whenever its unsaved record was signed again ([N231](bugs/n231-scenarios-starve-each-other.md)). Those records have the content of the stored request, so
after a restart they do not override it. It now writes three, as f1cdbf1 did: `TestFirstAdvertisementWritesThreeFilesHoweverOftenItIsSigned`. The saturated disk itself was not measured again.

Those records could still override a *later* request. After a crash without a receipt, an undated withdrawal or change and a second crash, the cohort's record passed for a later write, and the provider advertised it again.
A request that replaces a stored first advertisement now sets `MayLackRenewals`, as one that replaces a saved advertisement does.

## Tried, or rejected

| Option | Result |
|---|---|
| Rank 0 honours the other lanes' claims while it is congested | No gain: 65 s against 65 s in `write-collapse`, and 35, 50 and 62 s in `starvation`. It is one condition in `takeTurn`. |
| Serve rounds strictly before writes at the driver's mutex | Not built. A flood of envelopes could delay a write that no seat counts as shed. |
| Make no further calls once most probes are refused | Not built. Liars can refuse too, and are seven of 12 probes in 0.4% of the passes. |
| Verify record signatures in batches | Not built; [eight single checks now run at once](signature-checks.md#members-eight-cofactorless-checks-at-once). They took 31% of a loaded cohort. [They must be cofactorless](bugs/l24-signature-that-go-rejects.md), and a batch would need two subgroup checks per record, which we estimate at most of the gain. |

## Earlier attempts

These are for f1cdbf1. [B4](bugs/b4-cohort-stays-down.md) and [the escalation storm](escalation-storm.md) have the others. After a starvation, write calls stayed at 3,000 to 7,800 per second instead of 90.
Limiting them exposed 800 offers and forwards per second, and then parallel batches of the same writes. A prototype treated a cohort as congested after 4.5 s without a certificate.

| Variant | Recovery in seconds, 24 loops per core | 60 loops |
|---|---|---|
| f1cdbf1 | over 72 in eight runs; 29, 32, 37, 57 | |
| any one of: exponential backup timeouts; dropping late requests unverified; one fetch per batch; 3 calls/s per provider; one open round | 31 at best | |
| the prototype | 0 to 9 in 13 runs | 6, 8, 9, 11 |
| without one open round, whose coordinator continues | 6, 12 | 14, 18 |
| without refusing escalated renewals and making no offers | 7, 7 | 9, 26 |
| without probing once per 2 s after a refusal | 3, 4 | 12, 27 |
| without flagging only the states that can lack a provider | 0, 0 | 16, 16 |

It did not ship. Its slower probes could make the flag late, liars could prolong congestion or stay on as the coordinator, a backlog drained at 354 renewals/s instead of 614, and it did not cure lasting overload.

| Design, in a seeded model without CPU time | Why not |
|---|---|
| A tolerance of 16 missing providers per cohort | It captures a topic of 20. |
| Providers call three random members per second, and members flag after 15 s | Silent lapses in 373 of 3,000 schedules with a handover, and in 2,058 with a restart. |
| The same with a persisted 45 s timer per record, and leases of at least 240 s | It held, but forbids documented leases, lets newcomers wait 170 s, and fails under handovers 30 s apart. |
| That design scaled to short leases | A handover hides most 30 s leases for 10 s. |
| 6 of 12 coordinators attest that their queue is empty | 20% liars attest alone 1.9% of the time, and force a hot topic's flag 6% of the time. |
| Inclusion lists | Decoys fill them, and a full batch excuses an omission. |
| Flagging a high share of lapsed leases | 5 to 48 keys force it. |
