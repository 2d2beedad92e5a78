# The directory's time

## Problem

Two of four authorities' clocks jumped 4 h ahead for 5 s, and no header followed. CometBFT 0.38 dates block H+1
with the median of the precommit timestamps of H (`state.MedianTime`). With four votes that is the third, so two
clocks decide it. `validateBlock` then rejects a block more than 60 s ahead of the local clock, and the signed
precommits cannot be taken back. With all four clocks ahead the block is accepted, and `voteTime` never goes below
it again. The ledger's time cannot decrease either, and every admission had expired.

## Options

Only the last was built. The others were rejected on paper.

| option | why not |
|---|---|
| raise `BlockTimeTolerance` | blocks continue, but two clocks still expire all admissions and postdate the next header |
| cap each vote at the previous block's time plus 30 s | after a real 4 h outage, 480 blocks would draft headers in the past |
| only filter clock steps | two authorities that restart with wrong clocks still halt the chain |
| CometBFT 1.0's proposer-based timestamps | a migration of the engine for one feature; a step on all four still passes |
| the proposer's time as a transaction, and a step filter | chosen |

Voters reject a time more than 2 s ahead of their clocks, so more than two thirds must be wrong together. There is no
lower bound. My first sketch had one, which deadlocks: CometBFT proposes a locked block again, and after a long
stall the unlocked voters would reject it forever. The price is that a lying proposer holds the time still for
its own block. Vote timestamps are the height times 100 ms; `SignAndCheckVote` adopts what the signer sets.

The filter follows the monotonic clock during a step of over 10 s, until the ledger confirms the step or it has
lasted 2 minutes. It must be symmetric, or the return from a backward step looks like a forward one.

## Result and limits

With a replaced vDSO clock, headers continue after a 5 s step on four authorities, and after two authorities
restart 4 h ahead and are then corrected. A wrong time on more than two thirds that outlasts the filter still pauses
the directory, which now reports itself unhealthy. Suspending all authorities at once, as on a laptop, costs 2 minutes.
