# H6: nodes that moved one at a time cost their cohort its quorum

- **Found by** a model tester.
- **Symptom.** After five of seven members had moved, lookups and writes failed although all of them ran.
- **Cause.** A member counted as present if its key was reachable anywhere, but its cohort knows only the descriptor's address.
- **Fix.** From protocol version 3, a member with another address, port or seat key counts as departed with notice, so the cohort is redrawn while it has a quorum.
- **Cost.** Moves cause early epochs, within their existing rate limit.
- **Tests.** `TestMembersThatMovedDepleteTheirCohort` fails without the fix.
- **Reproduction.** `moved-nodes-lose-quorum.mjs` is recorded as failing at f1cdbf1, and passes (1 run).
