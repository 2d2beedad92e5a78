# Manifest certificates

## Problem

Protocol version 1 put the manifests into the root cohort's checkpoint. With lanes, a checkpoint must be a function of
its vector and timestamp, which the shards of other cohorts are not. A seeker should still check one certificate.

## Decisions

**The same certificate type.** A manifest certificate is a checkpoint of another kind, over an index that holds only
manifests. Seekers, replicas and proof files needed no change.

**Distribution.** Sixteen proofs of about 600 bytes for 160 members are 1.5 MB per slot, three times what a coordinator's
budget sends in a second. These options were compared on paper only:

| Option | Against |
|---|---|
| Shard coordinators send to every root member, and the proposal only names the proofs | With 20% liars in 16 cohorts, nearly every member lacks some proof and needs another round trip. |
| One relay per group | 20% of the members get no copy, which leaves 64% voters. |
| Two relays per group of 16 (chosen) | 4% get no copy. The coordinator sends 20 copies and a relay 14. |

**Backups that tolerate one missed slot.** A manifest costs each of 160 members up to 16 pairing checks. A backup that
reacted to every late certificate would double that whenever links are slow. A backup therefore stays silent while the
certified shards are at most one slot old. Without faults the unit test counts exactly one proposal per slot, through
a split and a change of the root cohort, and an age of at most two slots.

**Start on the last report.** A fixed start 600 ms into the slot either waits needlessly or misses a shard, and one
missed shard makes the whole manifest a slot older. The first coordinator starts when it has them all, or after half a slot.

**Votes name their checkpoint.** At first they did not, to save 32 bytes. An audit showed that one coordinator could replay
the votes for its own proposal to the others, which then ignored the genuine ones and never certified a manifest.

## Measurements

`TestManifestStaysFreshWhileAFifthOfAFullCohortWithholds`, in discrete time without bandwidth limits: 160 seats, 16
shards, 300 ms round trips, 32 seats that withhold votes and relaying. Three of them are consecutive coordinators that
propose and withhold the certificate.

| Highest age of the served manifest | Proposals in 13 slots | Highest mean egress of a seat |
|---|---|---|
| 5.55 s of the permitted 8 s | 19 | 51 kB/s |
