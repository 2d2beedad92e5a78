# W7: members passed on a time that they had never measured

Found by model testers, and by reading. All cases need the authorities to be unreachable.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Members with one common error gave it to a new seeker whose clock was right. | A timestamp did not say where its time came from. | From protocol version 3, members sign an *error bound*: the authorities' 250 ms, plus their measurement's error and the drift since. A majority corrects a clock for lookups by over 2 s only if f+1 such timestamps prove the result within 750 ms. | `TestUnmeasuredMembersDoNotMoveTheClockOfLookups` |
| A node refused lookups for up to an hour after a pause of its virtual machine. | It could not tell its pause from members that run fast. | Such members can advance a measurement in force. | `TestMeasuredMembersAdvanceAPausedClockForLookups` |
| Members 900 ms slow, behind a path that delays responses by 800 ms, left a correct clock 1.3 s slow. | The interval's midpoint added the asymmetry to their error. | Without error bounds, a clock is set back only to the interval's nearer end. Asymmetry can still put it ahead, which revives no lease. | `TestAsymmetricPathDoesNotAddToTheErrorOfMembers` |
| While chrony slewed all members to the true time, they ran ahead by as much. | They added the old offset to the corrected system clock, and confirmed that to each other. | A slew towards the measured time is deducted from the offset. Any other adds to the error bound. | `TestCommonSlewDoesNotMoveTheTimeOrEndsItsErrorBound` |

All four tests fail without the fix. `seeker-adopts-members-error.mjs` passes in both variants: with the slew, 140 of 140 listings are complete.

**Cost.** One new method, `get-bounded-timestamp`. If over two thirds of a cohort have restarted together without the authorities, a node whose clock is wrong by over 2 s
refuses lookups until they return. Its seats and records work. So does one whose round trips exceed about 0.6 to 0.9 s, by calculation. `Now` costs a system call while the offset is not 0.
Under version 2, only the last row applies.

## Faults of the first fix

A model tester showed three. Each test fails without its fix, and each script passes.

| How it showed | Cause | Fix | Test and script |
|---|---|---|---|
| A seeker 2.8 s slow stayed 1.8 s slow, and returned expired leases. | A correction was clamped to 1 s, and the rest added to the members' own error. | It is complete, or disputed. | `TestCorrectionByUnmeasuredMembersIsCompleteOrRefused`, `partial-correction-returns-expired.mjs` |
| With two authorities down, members that booted 20 s slow stayed so. | Seats preferred the members' agreement to f+1 authorities. | They prefer the authorities to members without bounds. | `TestSeatsPreferTwoAuthoritiesToUnmeasuredMembers`, `members-overrule-two-authorities.mjs` |
| A rolling restart removed all error bounds. | A bound took a majority, and the first majority holds the member's own reading. | f+1 suffice, since they include an honest one. | `TestRestartedMemberInheritsAnErrorBound`, `rolling-restart-drops-error-bounds.mjs` |

## What no fix can reach

`TestSynchronizedClockIsWithinItsAllowance` shows both.

- **A pause that stops all of a node's clocks** changes nothing that the node can read. Only a round trip in every lookup would show it, and local replicas promise none.
  Even that leaves a pause between the last check of a lease and the return: the process executes the same instructions with the same inputs as without the pause.
  A [short pause](n104-short-pause-stays-unnoticed.md) is now corrected too.
- **Most members were paused together.** They state their old error bounds. A new node receives the same messages as if its own clock were fast, which it must correct.
  The same holds if it shares the error of members without bounds: then no clock that it can reach is right.

Smaller errors of members without bounds are [N73](n73-unmeasured-members-leave-a-wrong-clock.md).
