# Liars that replace all of a seeker's replicas

## Problem

The figures up to [The port](#the-port) are from commit cff6254 and its predecessors.

One response can replace a seeker's 24 replicas with liars, and claim 65,535 replicas. The seeker then spared the members in 15 of 16 lookups,
for up to 90 s. `TestLiarsThatReplaceAllKnownReplicasOnlyDelayLookups` gives 24 such seekers one lookup each:

| The liars | Refused before, one run | After, ten runs |
|---|---|---|
| offer a stale snapshot | 12 of 24 | 0 of 240 |
| report overload for the records | 20 of 24 | 0 of 240 |
| report overload for the snapshot | 0 of 24 | 0 of 240 |

The old rule confused two needs. A refusal needs servers that liars did not choose, but those need not be members.

## Decision

A lookup that its hints fail draws servers from the descriptor. For a hot topic these are the base replicas, whose number follows from the header.
The unverified count now only selects between two verified groups, and the 90 s timer is gone.

A seeker cannot tell liars from a real stall or surge, so its search for the descriptor must be cheap for the members. It follows a bounded number of referral
chains, each from a contact that an authority or a descriptor named, and each ending at one member. In a stall, 24 seekers sent the members 12 to 41 requests (9 before, one run).

| Option | Verdict |
|---|---|
| Always ask members | rejected earlier: it kept the root cohort's rounds late ([replica-tree.md](replica-tree.md)) |
| Keep the replicas of the introduction | not built: most seekers meet most topics without one, and an authority can lie |
| Three extra passes with five calls after overload replies | built: 1.38 times the datagrams of a healthy lookup, above the limit of 1.3. The existing retries now go to verified servers instead: 1.17 |

## Limits

- Feigned overload gets only three chains and three verified replicas. By calculation, it still refuses a fully misled seeker's lookup with probability
  8% until the descriptor is cached, and 0.8% afterwards. Each further chain would cost the members one request per failing lookup of a real surge.
- After stale offers, seekers of an unsplit topic always ask members, because no header says how many replicas it has.

## A second fault

A search ended as soon as the calls of its last pass were overdue, so fast liars beat slow honest members. With half of the servers lying,
`TestSlowCompleteSnapshotBeatsFastDefectiveOnes` failed 3 of 240 runs. Waiting for those calls, and asking servers with an offer last, still failed 2 of 180:
the pass could start 470 ms before its deadline. It now gets a second, and 420 runs passed.

## The port

cdaa3aa always asks members after stale offers, and an authority after overload replies. Neither scales to a hot topic, but an honest authority is a surer source than three chains.

| Change against cff6254 | Reason |
|---|---|
| Two chains at once after the first overloaded pass, and then an authority | The chains alone left a misled seeker without the descriptor in about 5% of its lookups, by calculation |
| With the descriptor cached, base replicas take over from the third call, in every pass | About five verified calls instead of three, for the same datagrams |
| The seeker keeps the base replica that answered | Its next lookup starts there |
| Without the descriptor, the first pass ends after three overload replies instead of four | The descriptor had raised a failing lookup to 1.27 to 1.33 times the datagrams of a healthy one in 12 runs, against a limit of 1.3. It is now 1.18 to 1.24 in 8 |

Feigned overload for the records refuses 20 of 24 misled seekers with neither verified replicas nor an authority's referrals. With both, it refused 5 of 1,200 in 50 runs.

**A refusal remains possible.** If all of a seeker's 24 referrals are liars that feign overload, its lookup fails when every verified replica that it asks lies too: by calculation 0.8% without
a cached descriptor, and 0.03% with one. It can be resumed. Each further call would add a tenth to the datagrams of every failing lookup in a real surge.

**Real overload pays for this.** Every retry goes to a base replica, although the new replicas are less busy. With 24 lookups/s from a cold start, 6 base replicas of 12
and a tenth of the budget, six runs in virtual time each:

| The first call of each later pass | Refused lookups of the first 12 s, of 288 | Misled seeker without the descriptor, by calculation |
|---|---|---|
| a base replica, as shipped | 16 to 24 | 0.8% |
| a later peer of the pool, drawn from the descriptor ([surge-retries.patch](surge-retries.patch)) | 2 to 7 | 4%: a liar that is no replica can end the pass too |
| the same, only if the descriptor was cached before the lookup | 14 to 25 | 0.8% |

The second gains only in the first seconds of a surge, and helps liars at any time, so it does not ship. Asking both in each pass would exceed the limit on a failing lookup's datagrams, by calculation.
