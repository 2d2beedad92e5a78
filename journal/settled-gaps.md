# Settled gaps

## Problem

Without a fence, the successor of a lost cohort keeps its gap for about an hour. All of its partial samples were unbounded, also long after every reachable provider had registered again,
because a manifest entry showed neither how old a gap was nor whether the shard was flagged too.

## When a gap settles

| Option | Verdict |
|---|---|
| One longest lease *without a flag*, as first specified | Flags are each signer's own, so signers would derive different checkpoints. It is also needless: a flag reports the present, and a past one has either ended with its cause or been inherited. |
| A new time in the checkpoint, which seals pass on | Each gap already has `RecoversAt`, which seals pass on in their inventory. A time per gap also ends with that gap. |
| One longest lease after the activation | A provider whose record is missing counts as new, and a new one may wait for the recovery period without a flag. |
| **One longest lease after `RecoversAt`** | Chosen: 11 minutes by default. |

A gap that is derived from headers had no `RecoversAt`, and would have settled at once when the younger gap was fenced. It now takes the time of that gap.

At a handover, the successor's first checkpoints have an open gap and are newer than the settled seal. With many cohorts, one is often in that state. Snapshots are therefore ranked by their fresh, settled width before their recency.

The checker cannot require saved records in a settled shard, since a predecessor may hold them. It requires the providers that were running and connected.
`TestGapSettlesAcrossHandovers` has real seats, but no run of real processes has lasted until a gap settled.

## No return to version 3

The purpose of a return is to seat older programs again. They can decode neither a seal of version 4 nor its records, so their cohorts would wait for a fence and a lease, or stall.
No result would be wrong, but every topic would be down. Authorities therefore do not vote for it. The rule is not replicated: a ledger that gets a quorum anyway applies the change.
