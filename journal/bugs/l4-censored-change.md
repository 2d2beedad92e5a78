# Rows 4 and 29: a censored change or withdrawal sets no flag

**Found by** an earlier audit. Coordinators saved only the renewals of a provider's previous content, and complete results returned it without a time limit.

**What already bounded it.** Members offer a change to all 12 coordinators, and a provider submits a withdrawal to each. Censorship therefore needs every
coordinator to lie or be down, in each successive cohort. All 12 lie with a probability of 4e-9 at 20% liars.

**Cause.** Members flag only a lapsed record, and the provider kept the previous content from lapsing.

**Fix.** The provider stops renewing that content while a quorum acknowledges the change, and the change is 60 s old or will be at the
lapse. The members' existing timers then flag the lapse, also under protocol version 2. No rule of the members changes, so the flag is no easier to force.
Without the acknowledgements the provider keeps renewing: a path that drops only the larger record would otherwise end the listing silently.

**Failed attempt.** At first, f+1 acknowledgements at any time sufficed. A model tester showed on real processes that a power loss, followed by such a path, then ended the listing for good.
The renewals now resume after 15 s without a quorum, also after the expiry (`TestRenewalsResumeOnceTheChangeNoLongerReachesTheMembers`).

| Situation | Verdict |
|---|---|
| Change of a lease of 70 s or more, as by default | **Fixed.** The previous record leaves complete results within 60 s and one lease, if a quorum keeps acknowledging. Censors that are also needed for that quorum can prevent it. |
| Change of a shorter lease | **Open.** Each renewal supersedes the change, so the change's timer of 45 s starts again, and the renewal lapses first. |
| Withdrawal | **Open.** The provider signs no further lease, so it leaves all results within one lease, as the brief promises. No earlier flag is set. |
| Helia's cache of 5 minutes | Outside the product. Responses have `no-store`. |

**Why the open cases stay open.** The flag must cover every missing provider, and admitted keys must not be able to set it while the coordinators are honest.
So a member may flag a write only after honest coordinators had the time to save it behind all other due writes. Tickets bound that time to 45 s. These designs were analyzed:

| Design | Why it fails |
|---|---|
| Stop renewing a short lease | The lease lapses before the change's timer expires, so complete results lack the provider. |
| Keep the change's timer across renewals | A superseded change cannot be saved. One key that escalates a change and submits a renewal just after it would force the flag. |
| Count only the time in which a change was the latest record | The same key repeats that, in intervals too short for a round or a backlog. A minimum interval is a shorter timer. |
| A shorter timer, which fits between two renewals | It has about 10 s for a lease of 30 s, in which a cohort cannot save a burst of changes that the tickets allow. |
| Backdate the renewals to before the change, with the usual expiry | Such a renewal is not due, so its censorship sets no flag, and the provider goes missing. |
| Make every withdrawal due | A first record is due after a withdrawal, so one key would cycle through due writes without a bound. |
| Make a withdrawal due from 100 s after the stored record, as a change is | The rate is bounded, but the flag comes up to 145 s after the request. A member also loses its timers at a restart or a handover, and relies on the provider to escalate again, whereas a withdrawing provider usually exits. |

**No change to the provider alone can fix either case.** Members flag a state only after its record has lapsed, so no message has a withdrawal flagged earlier.
For a change, take the latest renewal, issued at T with a lease L. Only a record later than T starts a timer, which lasts 45.25 s unless that record is a due renewal.
The lapse is at T + L - 10 s. So with L under 58 s, which allows 2.75 s for delivery, the provider must escalate another renewal or be missing from complete results.
The censor saves that one, and the argument repeats.

A developer built four prototypes, none of which was kept:

| Prototype | Shows the open case | Result |
|---|---|---|
| The provider stops renewing any lease | no longer | **Wrong answers.** A complete checkpoint lacked the provider in 2 of 2,000 seeds of the censorship search. |
| It stops renewing from 60 s on | no longer, for 60 s | No violation in 2,000 seeds, but that search barely detects the row above. The first record of the change would have to reach every honest member with 2 s to spare, which the provider's queue can take. |
| Members keep a change's timer across renewals | no longer | **One key forces the flag.** With honest coordinators, no checkpoint was complete for 124.5 of 180 s, instead of 1.5 s. |
| Members hold an escalated withdrawal, and flag it after 46.75 s | no longer, in one member's pool | With 4,096 and 8,192 keys that alternate between withdrawals and first records every 15 s, the oldest complete checkpoint was as old as without it: 1.5 and 7.5 s. |

So the withdrawal may have a fix, and in the pool's model the objection to due withdrawals did not show. It needs a new protocol feature: providers that escalate withdrawals
and stay until a quorum has them, seals and restarts that account for them, and a rule for members of version 2, which ignore them. Those parts were not built, nor was
the load of 160 calls for each late withdrawal measured. In both open cases the caller gets `not_saved`, so no confirmed write is lost.

This is no proof that every design for the members fails. Renewals that are due by their expiry, or a smaller `cohort_capacity` with shorter timers, might work. Both change the argument for the flag in spec/writes.md.

**Cost.** If a cohort saves renewals but not an acknowledged change for over 60 s, its lookups are partial from the lapse, where they were complete with the old record.
Honest but slow members showed no such cost: 120 simulation seeds with leases of 90 s and six overloads, congestions or slow disks each had the same recovery times
(p99 17.5 s) and 116 flagged seeds, with and without the fix. A backlog of changes that lasts over 60 s was not measured.

**Tests.** `TestCensoredChangeIsFlaggedWithinOneLease` fails in all 12 cases without the fix. `TestListedRecordIsRenewedWhileNoMemberHoldsTheChange` and
`TestCensorshipSearchNearTheChangeDueLead` check that no provider goes missing; 20,000 seeds of that search with leases of 30 to 300 s found none.
`TestCensoredChangeOfAShortLeaseIsFlagged` and `TestCensoredChangeOrWithdrawalIsFlagged`, which asks for a flag within 60 s, are expected to fail. No run on real processes exists, because no liar behavior censors only changes.
