# Saving a registration

The target is a p99 of 3 s from signing to a verified receipt, with 1.5 s rounds and 20% liars. That
leaves no room for a timeout and a second round.

## Fan-out

By calculation, three random coordinators all lie for 0.8% of the records, too close to the 99th
percentile, and four for 0.16%. A hedge before the end of a round would fire for most records, so it
follows one round plus 500 ms. I built and measured only this setting: 3,744 writes, none unsaved, p50
1.12 s and p99 2.59 s. That was one 120 s run on a heavily shared machine (load about 80 on 32 cores),
with 300 peers, cohorts of 61, 20% mixed liars, 80 ms round trips, 0.5% loss and two epoch changes.

## Ordering across a restart

The issue time is the sequence number, and two runs of a process can differ by two clock allowances. A
liar could hold back the last record of the first run and replay it over a withdrawal from the second.
Storing the last issue time would cost an fsync per renewal and fail with a lost disk. Instead a
withdrawal or replacement waits until the process is 2 s old.

## Address changes

Check-ins are up to a minute apart, and the target is 10 s. Asking the authorities every 3 s would send
them 13,000 requests per second from 40,000 providers. A provider that advertises its observed address
asks one peer instead. Three peers that report a new address trigger a check-in, and only the
authorities' answer changes the record. That left a record pointing at the old address for a whole outage of the
authorities. Now a change that persists for another 3 s goes to a cohort, and a majority of signatures decides.
Three peers were not enough for that: with 20% liars they all lie in 0.8% of the checks, or every 6 minutes.

## Renewing while a change is unsaved

Each renewal of the old content gets a later issue time than the change, and would undo it. So the change is
signed again after each renewal. A receipt for the earlier version of the change must then not count as saved,
because the renewal may still follow it.

## Escalating within an uplink

One escalation is 160 requests of about 600 bytes. Repeating all of them every few seconds in an outage would,
by calculation, send each member 5 Mbit/s from 4,096 providers. Only the first goes to everyone at once.
Later ones start with 12 requests and add two per acknowledgement, and stop at a quorum.

## Restored backups

A resumed registration reads its own record before it signs. A snapshot may be 8 s old and miss a withdrawal
just before the restart, so the read waits for one that is later than the start of the process. That delays the
first renewal by a few seconds. Lookups of empty shards used to skip the server, which would have hidden the
withdrawal of a topic's only provider.

## A wrong alarm about memory

The test for short-lived topics reported a growth of 1.3 to 2.0 kB per topic. Four batches of 1,000 topics
gave 33.0, 34.9, 34.1 and 35.0 MiB, and the heap profile showed why: the test measured while members
still served the previous 20 s of snapshots. Measured after that, with the same limit, two batches give
21.8 and 22.1 MiB.
