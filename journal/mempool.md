# Due writes and the incomplete flag

The first protocol called a snapshot complete while renewals went unserved. A flag that members raise for
an unserved write fixes that, but gives every admitted key a way to deny service. The flag must come
early enough for an honest provider and too late for an attacker.

All figures come from `go test -v ./internal/protocol/cohort/mempool`. It runs the real pools in virtual time,
with modelled lanes: 9 honest coordinators of 12, 10 kB/s each, and 22 members, any one of which makes a
checkpoint incomplete. "Age" is the greatest age of the latest complete checkpoint. Lookups fail above 8 s.

## The hold time follows from the lease

The first design held every renewal for 10 s. A 30 s lease is escalated at 14 s and needs the flag at 19 s,
so it could be missing, unflagged, for 5 s. Three options:

| Option | Cost |
|---|---|
| Renew every 5 s | twice the writes of short leases, which already dominate the load |
| A third flag value, "complete for a shorter time" | another bitmap in every certificate, and a change in every reader |
| Hold for whatever the lease leaves: 3.5 s of 30 s, 47 s of 300 s | members must forward within 250 ms, not once per slot |

I built only the third. It also disarms long leases: 16,000 last-moment renewals of 120 s leases get 37 s,
not 10.

## Timers

On paper, "a timer survives the replacement of its write" lets one key hold the flag forever, by staying
one record ahead of the state. Resetting the timer on any progress lets a censor save an expired record
after 59 s. So each escalated record has its own timer, and only a record with useful life left ends one.
Other single-key attacks that I found while writing the pool:

- Escalate a first record to members, and send a later withdrawal to the coordinators. The pool now keeps one write per kind.
- Certify a batch with the victim's renewal and keep it out of every vector. Only a certified checkpoint ends a timer.
- Alternate between two tickets, so that no renewal compresses. A step back to an earlier ticket is no renewal.

The simulation found two more. A liar certified the same timestamp again with the older vector, after members had
dropped the saved write; they now keep its timers until their locks exclude that. And with a short `max_lease_ms`,
the state deleted the victim's expired record, which turned an overdue renewal into a first record with time left.
A third needed an unsaved change: saving its oldest copy made the held renewal one of outdated content. Members now hold
the change beside the renewal.

Handovers discard timers, so with epochs under a minute a censored first record was never flagged. A seal
now looks ahead by half a hold time, and the successor uses only that half. My first threshold ignored
writes held under 10 s, and the test found the hole with epochs of 8 and 9 s. The Spin model found another
after late announcements. An inherited flag lasts 6 s from the announcement, not 10 s from the import, which
is what stops successive handovers from prolonging it.

## Floods

I assumed that renewals could be forwarded compressed, and every flood passed. They cannot: a coordinator
needs the ticket in case the state changes while its batch is pending. With full entries, and batches limited to 56 kB
before compression, three of the renewal floods failed.

| Change | Effect |
|---|---|
| Order renewals by the time of escalation, not by expiry | before: an honest lease lapsed in 3 floods; after: in none |
| Forward budget from 1.4 to 2.8 kB/s per coordinator (burst 16 kB), alone | 2,048 keys renewing late to 22 members: age 25.5 s, unchanged |
| Forward the latest renewal first, alone | 25.5 s, unchanged |
| Both | 3 s |

Oldest-first forwarding spent the budget on writes that were already in a batch, so every write left late.
Between the first row and the last two I also corrected the model, in which no lane had seen another's proposal.
That did not change the 25.5 s.

My model had only 400-byte records. On real seats, 630 late renewals of 1.5 kB still held the flag
(`TestLateLongRenewalsDoNotForceIncompleteFlag`). Only the ticket has to travel, not the content, so a forwarded
renewal now takes about 300 bytes whatever its length. The ages below were measured before that change.

| Flood | Age |
|---|---|
| 16,000 keys: late renewals, early renewals, changes or withdrawals | at most 3 s |
| 2,048 simultaneous late renewals of 30 s leases | 6 s |
| 6,000 simultaneous first records | 1.5 s |
| 8,192 simultaneous first records | 10.5 s |

The last row is a miss, and the flag is true there: 4.6 MB take nine lanes 51 s. The directory splits a cohort
at half that load.

Members have since stopped forwarding unasked: see [escalations after a stall](escalation-storm.md).

## A flood that causes handovers

`key-flood` was 11% complete on one machine. With 22 seats on 8 cores it was still 11%, and the profile showed the flooders' own check-ins
and header requests: they share processes with the members. So I moved the flood into the simulation (`AttackerKeyCount`), where CPU time
is free: 16,000 keys, 22 seats, 6 liars among 66 peers, epochs of 60 s.

It failed there too, in 3 of 3 seeds, 23 s after the flood began. The directory split the cohort three times in 16 s. A successor has only
half a hold time for the writes that it inherits, so its own seal flagged them, although none had waited for more than 16 s.

A provider cannot prove how long it has waited, but its ticket proves how long it cannot have. No first record is now overdue until its
ticket is a minute old. Only new tickets can outrun the directory's planning, so this covers the case. Then 3 of 4 seeds had no flag in 180 s.
The fourth had a flagged seal at the third handover, and a partial lookup; I did not find which write caused it.

Over real sockets, with 22 seats, 3,000 keys and a quarter of the cohort capacity on 8 busy cores, one run was 92.4% complete. It lost 10 s to
a seal that was flagged while the CPUs were saturated, probably for a shed write.

## More ways to end a flag

Each needs censoring coordinators. The first three came from the simulation, the others from an audit.

| Sequence | Fix |
|---|---|
| The import comes so late that the state has deleted the expired record, and the overdue renewal passes for a first record | Writes held for that long before the import are overdue |
| The provider stops renewing its old content at its expiry, and the censor saves the last, nearly expired renewal | The renewal continues until the change is saved |
| The censor saves an abandoned change, so the overdue renewal becomes a change with time left | An overdue write stays overdue |
| The censor saves an old withdrawal of a provider whose later records were not due, and so not held | Members hold writes that are not due |
| Seats start 10 to 20 s late, when providers have backed off | Such seats wait for a whole probe interval |
