# N2: a ban that emptied the roster destroyed the directory

- **Found by** a model tester of governance.
- **Symptom.** All authorities panicked in a committed block, and again at every restart.
- **Cause.** The block that applied the ban also froze the now empty roster, and the shuffle divided by its size.
- **Fix.** A shuffle of an empty roster is dropped, and the ban is published with the existing cohorts. No chain continues past that panic, so the rule needs no version,
  and a chain of version 2 executes the block in which it stopped. From version 3, the next draw expects `min_roster_size` hosts, so the first newcomer does not get all seats.
- **Tests.** `TestBanOfTheWholeRosterPostponesTheDraw` covers both versions, and panics without the fix.
- **Reproduction.** `revoke-empties-roster.mjs` is recorded as failing at f1cdbf1, and passes (1 run).
  Four authorities of f1cdbf1 that had crashed this way, and failed to restart, resumed from the same directories with the fix (1 run).
- **Cost.** After such a ban, no cohort is drawn until `min_roster_size` hosts have joined.
