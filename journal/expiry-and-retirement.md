# Monotonic expiry, retired seats and duplicate seat keys

## A lowered `header_lifetime_ms`

A successor takes the expiry of its predecessor as the fence of all that predecessor's ancestors. After the lifetime was lowered from
one hour to ten minutes, a cohort could outlast its successor. If a partition hid the next header from it, two cohorts issued receipts for one shard.

| Option | Result |
|---|---|
| Successors walk back through all ancestors that can still run | That is up to 48 hours of headers, more than the directory retains. |
| Forbid lowering the value | Sound, but it is the only way to shorten the fence after a mass departure. |
| **No header expires before an earlier one** | Chosen. The lower value takes full effect within one former lifetime. |

The rule is replicated, so it starts with protocol version 3. Until then an authority refuses to vote for a lower value.

## Three leads

| Lead | Finding |
|---|---|
| A retired seat restarts after 1,024 later IDs | A fault. Retired seats shared one bounded list with the cohorts in which the peer has no seat, and requests could fill it. They now have their own, which once full also covers every smaller ID. |
| A migration seal has postdated records | A fault. Sealers now apply `MaxIssueLead`, against their clock: the seal's timestamp would refuse records that a version 1 cohort saved later. |
| Two seats have one seat key | No fault. A seat that copies a key is one of the f faulty ones, and could sign anything with a key of its own. Over all votes and bitmaps of 7 seats with 2 copies, a certificate still needs 3 honest signers. Refusing duplicates would let the copier evict the owner. Peers that share a private key count as faulty. |
