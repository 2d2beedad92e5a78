# `authority status` passed while every cohort was stalled

**Found by** a model tester. The command exited with 0 and `/healthz` showed no problem, because both described only the directory.

**Fix.** The `authority` command and the devnet run a seeker beside each authority, which describes one topic of each cohort every 5 s. After 15 s without a complete
result, the cohort is stalled: that is the authority's `problem`, unless it has one of its own. The status and the metrics list each cohort's certificate age and load.

| Rejected | Fault |
|---|---|
| Count the members that have left the roster | It takes 2 minutes, and misses members that check in but cast no vote. |
| Ask members for their state | A liar's claim would need a verification of its own. A lookup has one, and shows what users get. |
| Report the first failed lookup | A script that restarts the authorities in turn would stop at each transient refusal. |

**Cost.** One more UDP socket, and one lookup per cohort and authority every 5 s. Scenarios run without it. By calculation a stall shows after 30 to 40 s, of which 10 s pass before lookups fail.
An authority that cannot reach the members reports a stall too.

**Split topics.** The first version used only each cohort's own probe topic. A model's review showed two wrong results. A split topic without a fresh manifest
went unnoticed while every cohort had a range, and one stalled leaf marked every cohort that holds only leaves of that topic. Each split topic is now looked up once.
A faulty shard counts against its cohort, and a missing manifest against the root cohort and those that no other topic shows (`TestStallOfASplitTopicIsAttributedToItsCohort`).

**Remains.** For the first 20 s after an authority's start, its status shows no stall. Spare votes are not shown. A certificate proves only who signed it, not who else could have.

**Tests.** `TestAuthorityStatusFailsWhileCohortsAreStalled` fails without the monitor. `TestCohortIsStalledOnlyAfterConsecutiveFailures` covers the timeout.
