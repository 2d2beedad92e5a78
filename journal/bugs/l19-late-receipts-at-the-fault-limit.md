# Row 19: late receipts with 53 liars in 160 seats

**Found by** an earlier audit of the simulation's sweeps. Its seeds replay only on their commit.

| Situation | Run | Verdict |
|---|---|---|
| 9 of 10,000 seeds of `limit` | 0 of 300 seeds, which is too few to show that rate | open |
| 1 seed in 40 with 2 Mbit/s, 300 ms, 2% loss and clocks 2 s apart | 3 of 120 seeds from 1,000: two receipts after 15 s, and lookups that stayed partial through handovers 18 s apart | open |

**Cause**, from the trace of seed 1077. A quorum needs all 107 honest votes, and such clocks leave 1 s in which all of them sign. One lost message then fails a round, and each
handover took longer than an epoch. No seed had a wrong answer. A longer voting window changes the bounds of restarts, seals and the flag, and was not tried.

**Test.** `TestKnownIssueLiarsAloneDelayReceiptsOrLookups` shows it with 5 liars in 16 seats, and is expected to fail.
