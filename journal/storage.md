# Storage: an append log instead of a database

## Problem

A member syncs once per round before it signs, and reads its state back only at startup. Hundreds of peers share
one disk and one process in test networks. Fault tests must be able to drop exactly the unsynced writes.

## Options

Measured before the implementation, with 500 stores on one disk:

| Store | Synced writes per second |
|---|---|
| Append and fsync | 8,900 |
| bbolt v1.5.1 | 3,700 |
| Pebble v2.1.7 | 1,600 |

The state lives in memory and is never queried on disk, so an index buys nothing. We chose the log, behind a
seven-method file-system interface.

## Decisions

- **Damage in the middle is an error.** Stopping at the first bad frame is simpler, but it would silently roll a
  member back past writes that it had confirmed. Every append is synced, so only the last frame can be torn, and an
  intact frame after a damaged one proves corruption.
- **The header checksum is seeded with the offset.** That scan for intact frames could otherwise find one inside a
  torn entry, since providers control record payloads, and turn an ordinary crash into a refusal to start.
- **Opening a log syncs it and its directory.** After a process crash, the last entry may be only in the page
  cache. Without the sync, a member could sign on the strength of that entry and then lose it to a power cut.
- **A failed append is truncated before the next,** not retried in place, because a failed fsync leaves the state of those pages unknown.
- **The fault injector buffers in process memory.** An undo journal on disk would need a recovery step after
  `SIGKILL`. With buffering, the kill itself is the power loss. It never tears a write, so a separate test cuts the
  last frame at every byte.

## Checks

The tests fail each sync and rename of a workload in turn, with and without power loss at that point; syncs fail
both before and after taking effect. They also flip a bit in every byte before the last entry. None of these
found a defect after the first version.
