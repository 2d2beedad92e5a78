# T3: a full uplink left a member one slot behind

- **Found by** repeating `TestOverloadKeepsGoodputRoundsAndLeases/links`, whose members have uplinks of 1 Mbit/s. A member's newest certificate was
  older than two slots.
- **Causes.** The uplink's queue overflowed for seconds: echoes waited for the pacer and passed for CPU stalls, base round trips included the own queue,
  and the drain rate counted dropped bytes. And a certificate is announced once, so nothing repaired its loss.
- **Fix.** Echoes bypass the pacer, base round trips are measured again after each pause, and a lost probe halves the rate. A member that lacks the
  certificate 0.8 s after its vote asks the coordinator, on average in at most every tenth slot.

| Build | Failed runs of the unchanged test |
|---|---|
| f1cdbf1's transport and seats | 5 of the first 40 |
| with the fetch | 2 of 80 |
| with both | 0 of 100 |

- **Remaining.** The first response of an overload can overflow the queue before any echo has returned. A member that then misses both the request and the
  announcement is still one slot behind, so the test can probably still fail, rarely.
- **Cost.** In a slow or failing round, each member sends the coordinator one small request, within that budget.
- **Tests.** `TestMemberFetchesCertificatesWhoseAnnouncementIsLostWithinItsBudget` in `seat` fails without the fetch.
  `TestSlowUplinkDropsDatagramsOnlyAtTheStartOfAnOverload` in `transport` counts 352 drops, and 420 without the other changes.
