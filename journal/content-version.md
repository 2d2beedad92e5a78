# A content version decides every restart

This replaces the first rule of [provider-state.md](provider-state.md). [spec/restart.md](../spec/restart.md) has the result. [A review](restart-review.md) has since restored two bits in format 1, and removed the first, fourth and fifth cost below.

## Problem

A record's issue time was also its sequence number, so a renewal looked like a change. A restarted provider guessed which it was, from three bits in the issue time,
an unmeasured clock, and a deferral. The fix of W12 caused N160, and that of N160 caused N161. Eleven tests of this family were expected failures.

## Options

| Option | Result |
|---|---|
| The version is the issue time of a request's first record, as first specified | Rejected on paper. It is known only when the record leaves, so a disk can miss it. With two pending changes, the first one's record then outranks the second request: N160's second case stays. |
| **The version is the time of the request, and is stored before an advertisement is signed** | A higher version in the network now proves that the disk is outdated. Both times are equal on a fast disk, and always for a withdrawal that is signed at once, which keeps its short form in deltas. |
| A counter | Two restores of one backup would give two requests the same number, and the directory's stored times would not compare with it. |
| Trust a cohort that holds any record | Wrong after two restores in one outage: the record can be the first restore's. The bit that marked such records is gone, so the provider now asks the directory in the background unless its disk knows the record. |
| Keep the version whenever a request repeats the saved content | Rejected on paper. A snapshot can hold a request that was later refused, and would override the repetition. Only a repetition of this run's previous request keeps it. |

## Failed: removing every bit

The first build had no bit in either format. With `-protocol-version 3`, `TestSnapshotWithDatedChangeYieldsToUnreportedWrite` then lost a saved write, which is N161 again. The opposite choice is N160.
Both histories have the same file, directory and content, and format 1 has no other free field, so one of them loses unless the renewal is marked. Evidence on the disk instead would need a write before each renewal, and fails on a read-only disk.
One bit therefore stays, in format 1 only, in `registration/version1.go`. So does a wait for the directory, as the state *ambiguous*. Both go with protocol version 3.

## Results

| | Before | Version 4 | Version 3 |
|---|---|---|---|
| Bits in the issue time | 3 | 0 | 1 |
| Failing tests of N120, N160 and N161, and of A2's second restore, of 7 | 7 | 0 | 6 |
| Lines of `reconcile.go`, `state.go`, `deferral.go` and `address.go` | 753 | 367 | |

The pure machine takes 362 lines, so both packages together went only from 4,561 to 4,499 lines, not down by the predicted 800. Most of the provider is tickets, files and overlapping calls, and version 3 still needs its rules.

`TestHighestContentVersionWins` tries every order of the five versions. The simulation crashes providers and returns any earlier disk. `TestProviderFollowsReferenceModel` runs the whole node under both versions,
and a variant restores any backup after a write that only the cohort knows of, and that can repeat earlier content.

Dropping the stored flag for withdrawals under version 2 saved 16 lines, but lost them if version 3 arrived during a restart. It was restored.

## Costs

- After a crash, each topic asks the authorities once, or every few seconds while they are down. A clean stop avoids that.
- A request from before the clock is measured is stored twice, and an advertisement waits for the second write.
- The first request of a run is a change even if it repeats the content. So is each topic's switch to format 2, which waits for its next renewal. Watches report neither.
- Under version 3, an undated request waits for silent authorities, whereas a plausible system clock used to release it after 9 s.
- Under version 3, a copy takes a later record's default address for an explicit one, unless the node has that address now or had it at the time of the copy.

## What remains

In each row, the node sees the same files, metadata and replies in both histories. It therefore acts alike in both, and is wrong in one.

| Case | One history | The other | Choice |
|---|---|---|---|
| A snapshot, no record in the cohort, and silent authorities (A2) | The node was off for one longest lease. | It withdrew, and its disk was rolled back. | Publish until they answer. Waiting would empty every result after a power failure. |
| No record in the cohort, and a write that was never reported (A2), or that restored authorities forgot (N121) | The directory was moved. | It is a backup from before that write. | Publish. No source holds a trace of the write. |
| A request without a version, and a higher version in the network | A snapshot holds a request from before that write. | An outdated disk took a request on an unmeasured clock, and the node restarted before it was measured. | Drop it, and warn. It was never confirmed, and the write may have been. |
| A snapshot holds a request that was then refused | The node crashed before the refusal. | The disk was rolled back after it. | Apply it. A refusal changes nothing in the network. |
| The directory has a later change than the cohort | That change was signed, but never saved. | It was saved, lapsed, and an older backup was published in an outage. | Withdraw, and warn. It is the user's latest request in both. |
| Two requests within 2 s, with a restore between them | The clocks had their order. | They differed by their allowed error. | The higher version wins. |
| A pending request of the second release without its birth time (W12), and N120, N160 and N161 under version 3 | See their entries. | | Format 1 has no version. |

One case could be decided, and is not. An update of an outdated disk times out before the cohort answers, and the node then restarts. The file holds only the merged content, so the update is dropped with a warning
(`TestKnownIssueRestartDropsARequestOnAnOutdatedDisk`). Keeping it needs the update's fields and date in the file, and a second kind of stored request.
