# A provider that is restored during a gap

## Problem

An independent history check (20 peers, 4 liars, cohorts of 16) restored a provider from a backup while its cohort had no
quorum. The successor certified an empty shard with a gap. The provider took that as proof that it had no later record,
and advertised a topic whose withdrawal had been saved 86 s earlier. 502 lookups returned it.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| Wait for a complete snapshot | After an outage that restarts all providers, the first complete snapshot lacks them all. |
| Advertise, and read again later | The new record supersedes the withdrawal, so the evidence is gone. |
| Wait for as long as the gap lasts | If the predecessor is lost, the first complete snapshot again lacks every restarted provider. |
| Wait 30 s for the gap, and accept a later record from any snapshot | Chosen. A gap without a seal lasts at least 60 s by default, which leaves time to register. |

A manifest entry only said "incomplete", so it now carries the gap too. The flag is in the extension of the summary,
because released proofs share the basic encoding.

## What remains

If the gap outlasts the wait, the directory decides: it [remembers withdrawals and changes](bugs/a2-backup-undoes-withdrawal.md).
A first version accepted only withdrawals from old snapshots, and revived a replaced record in an outage of two minutes.
Every restart during a gap delays the first renewal by up to 30 s.
