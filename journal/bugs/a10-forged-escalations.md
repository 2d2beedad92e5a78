# A10: forged escalations had no penalty and no bound in bytes

A lead of a model's audit, which both tests below confirm.

**Cause.** A member postpones the verification of an escalation with a distant deadline. It bounded only their number, and had answered the sender
by the time that it found the forgery.

**Fix.** Postponed entries take at most 4 MiB. After an invalid one the seat postpones nothing for 5 minutes, so each further forgery costs its sender the usual penalty.

**Rejected.** Never postponing: it would add verifications to every overload, also without an attacker.

**Cost.** One forgery per 5 minutes takes that saving from a seat. Up to 4,096 forgeries in that time are free.

**Test.** `TestForgedEscalationsAreRefusedAfterTheFirstIsFound` and `TestPostponedEscalationsAreBoundedInBytes` fail without the fix.
