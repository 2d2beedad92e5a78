# A1: keys without a seat kept a cohort incomplete

Found by a model's audit. Two keys had all topics of a cohort refused in 393 of 400 slots.

**Cause.** A coordinator marked an escalated record as received, and merged it into a later one of the same provider. When it dropped that
one, it forgot only the later fingerprint. Members kept offering the escalated record, and no coordinator requested it.

**Fix.** A registration lists its fingerprints that the state does not cover, at most 16. Dropping any of its writes forgets them.

**Tried and removed.** A rule that a record about to expire cannot replace a pooled one. With such a replacement sent to every coordinator in every slot,
20 to 1,300 ms before its end, no slot of 60 was refused with or without the rule.

**Test.** `TestOneKeyCannotKeepRunningCohortIncomplete` (157 of 200 slots refused before, 0 after) and `TestTwoKeysCannotKeepSuccessorsIncomplete`
(393 of 400, then 0), with 19 seats.

**Cost.** Up to 16 fingerprints of memory per registration.
