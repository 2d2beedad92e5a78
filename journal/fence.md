# The fence

## Problem

Protocol version 1 fenced a cohort once 96 of its 160 members had sealed. A quorum of 107 shares only 43 members with
those, and up to 53 may lie. With 43 double-signers and a partition, the fenced cohort went on issuing receipts that
its successor lacked.

## Options

| Option | Result |
|---|---|
| Raise the fence to 107 | It is then a seal, and helps in no case where the seal fails. |
| Wait for the header to expire | Sound, but writes stop for up to an hour. It remains the fallback. |
| Raise the *other* set: after the planned end, receipts need extensions from 73% of the witnesses | Chosen. It costs nothing while the directory is punctual. |

The price is a higher threshold during a directory outage: 73% instead of 67%. Pooling 16 cohorts narrows the spread of
the liars' share around its mean, which a single cohort's 160 seats would not.

## Decisions

**Sequence numbers instead of dates.** Signatures aggregate only if they sign one message. Numbering the extensions
gives that, leaves at most a few valid statements per term at a time, and lets a witness cache its signatures. The
statement names no cohort, so a peer with several witness seats signs once.

**No disk write for an extension.** A stored "last extension" is wrong after a restored backup. Assuming that an earlier
process signed everything it could have is safe with any disk. It costs a restarted witness the earliest fence.

**Requests drive the coordinators.** They have no timer. The first version polled one random coordinator per cohort,
and found no fence within 15 s in the unit test: the first request to a coordinator only starts its collection, and a
lone requester rarely asked the same one twice. Each poll now asks the previous coordinator and the next.

**Restored backups.** The Spin model found a witness that signs a fence, is rolled back, and then signs an extension.
We considered a nonce-bound poll of the other witnesses after each restart. It is not enough: fence signatures do not
expire, so the others can answer the poll first and sign the fence later. Expiring signatures would make every restart
during a directory outage wait for that expiry. Such a witness counts as faulty until it learns the header again.

## Measurements

`scenarios/quorum-loss.json`, one run on a busy shared machine: 200 peers, two cohorts of 160, 20% silent liars, 18% of
the peers killed, epochs of 90 s, leases of 60 s. One of the two cohorts lost its quorum. There was no violation.

| Event | Time |
|---|---|
| peers killed | 5 s |
| next epoch activates | 65.4 s |
| the term's planned end | 87.9 s |
| first write saved by the lost cohort's successor | 93.4 s |
| lookups complete | 159 s |

In virtual time (`TestFenceResumesWritesAfterACohortLosesItsQuorumForGood`), with the next epoch activating only at the
term's end, the first write is saved 9 s after that end.

`scenarios/authority-outage.json` ran for about ten minutes on extensions, with 100% complete lookups and no unsaved write
(one run, same machine). Its liars use the default mix of behaviors; a run in which all stay silent was not made.

## Collection during a stall

With eight stalled cohorts of 25 seats, witness calls grew to 4,000 datagrams/s, over ten times the votes. Each polling peer
started at a random coordinator, so all twelve of every witness cohort collected the same signatures, and each successor without
a quorum searched for a fence that it could not import. Peers now poll coordinators in one order per statement, and a successor
searches only after it has certified a batch. The gain of these two changes was not measured apart from the others of that stall.

## The later fence can complete first

A coordinator stopped collecting the earliest fence once it held the later one. If the former met several dead witnesses first, writes resumed after 78 s
instead of 25: in 2 of 96 runs of `TestFenceResumesWritesAfterACohortLosesItsQuorumForGood`.
The collection now continues, and another lane imports its result.
