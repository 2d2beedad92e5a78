# Migrating the seats of protocol version 1

## Problem

After an upgrade, the registrations of providers that do not return exist only in version 1 seat logs. The logs of one
cohort differ, hold no certificate, and up to f of their holders lie.

## Options

| Option | Against |
|---|---|
| Keep the old rounds until they have sealed | It keeps all the old code, and a single liar could prevent the old seal. |
| Members submit their records to the new cohort as writes | Nothing says when all have arrived, so "complete" would be a guess. |
| The old cohort continues with empty lanes and holds its records as due writes | It races with the header that seals it, and puts special cases into the lanes. |
| The old cohort signs a version 2 seal of the union of a quorum's logs | Chosen. The lanes contain no migration code. |

The old seal failed because a liar could add an obligation after each proposal. Here the logs are frozen, and a coordinator
takes only each member's first answer, so the union changes at most once per member. Members with equal logs have equal
digests, and each distinct log is downloaded once.

A header is announced up to a minute ahead, so a stop often finds a last generation that never ran. Its members have no
log. They import the seals of the generation before, then seal in turn.

## Measurements

| Test | Restart to complete lookups |
|---|---|
| stored directories in virtual time, header after 5 s | 7.7 s |
| real processes, 6 of 7 nodes return, first version | over 120 s |
| the same, after the change below | 23.7 s |

The process runs were single runs on a busy shared machine. The seats were not the slow part: the directory waited a whole
absence timeout unless 90% of the roster was back, and 6 of 7 is 86%. That wait now shrinks with the missing share.

Old receipts, proofs and snapshots needed no second verifier. Headers and checkpoints decode both versions into one type and
keep their original digests.
