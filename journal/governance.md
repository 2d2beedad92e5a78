# Governance

## Problem

After the genesis file was published, operators could only replace an authority. That halted the directory in 4 of
10 attempts with another authority down.

## Votes

Each authority submits its whole ballot when it changes, so withdrawal needs no message of its own and a restart
needs no state besides the approval files. An approval is deleted once it is in force. Otherwise an old vote for
`cohort_size=160` would help two operators to revert a later change.

Commands and the authority exchange files. A socket would need an address or a short path, and a second kind of
access control, and would not show a stopped authority's last state.

## Changing the authorities

`Replacement` already had an index and a successor. The index after the last now adds, a zero successor removes and
equal keys move, so stored headers verify unchanged.

The halt: a validator update returned for block H applies at H+2, but the predecessor was disconnected at H. It now
stays connected for 16 blocks. The wider kind is any change that leaves no running quorum, so an authority votes
only while a quorum of the resulting set answers. My first version probed a candidate at its recorded address
instead of its name, and never voted; the test with an outdated address found that.

That was not the whole kind. Under load, the third successor in a row stayed at height 0. A chain that waits for a
newcomer produces no further snapshot, and the newcomer needs the same offer from f+1 authorities. One that had
itself started from the latest snapshot could not offer it, and nobody could offer a snapshot of the very last
block. An authority now keeps the offer that it installed, and falls back to its previous snapshot.

Growth raises f, while older tickets have only the old f+1 signatures. Requiring the new threshold at once would
void every ticket. The header carries the smallest threshold whose tickets can still be valid.

Invitations have no issue time. Accepting all former keys forever would let two keys that leak years apart admit
anyone. They need f+1 signers of one set, which counts for 90 days after its end unless its key is banned.

## Bans

| option | outcome |
|---|---|
| wait for the ticket to expire | 4 h |
| members refuse batches with banned keys | a coordinator that learns of the ban late has a batch that can never be certified |
| seekers filter | a draw would depend on the header that its verifier knows |
| mempools refuse by the latest header, and a new epoch's states leave the keys out | chosen: deterministic, and a lying coordinator gains only the seconds until that epoch |

Cohorts do not know a provider's address, so a subnet ban is published as keys. Fingerprints of 8 bytes keep 4,096
of them in 37 kB instead of 139 kB. Unsalted, 2^49 key generations would collide with one of 40,000 rivals, so they
are salted with the seed.

A ban of a large flood shrinks the roster below the guard against partitions, which would have postponed exactly
the epoch that removes the flood. Banned peers are now subtracted from the expected size.

## Parameters and versions

A shorter epoch used to shorten the absence timeout before peers knew of it. Honest peers would have dropped off
the roster while liars stayed, so the check-in interval is now pinned. Lease limits and the round interval are
refused: a safe change needs two values in force for one lease, in every member and reader.

A version needs three quarters of the roster. Above 80%, the 20% liars could veto it. At 60% they would be a third.

## Names

Making the address a name would have changed every caller and every network ID. The recorded address stays the
identifier, and one wrapper of the transport redirects calls to the name's current addresses.
