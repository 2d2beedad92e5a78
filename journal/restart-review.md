# Review of the restart rules

[The content version](content-version.md) removed two bits from the issue time, and made every crash ask the directory instead. This review compared the result with the release of
protocol version 3, by reading both and writing the differing histories as tests. Each finding below failed first. The tests are in `provider/each_version_test.go`.

## Findings

| Finding | Versions | Cause | Fix |
|---|---|---|---|
| A restore withdraws a listed provider, if a later change was reported but never saved. | 3, 4 | The directory overruled a conclusive cohort. | `FlagUnconfirmed` |
| A restore withdraws a listed provider that had withdrawn, and then advertised the same content without a report. The saved write is lost. | 3 | The record counted as a renewal of the version before the withdrawal. | the same |
| A crash queries each authority for each topic: 13 or 14 times per minute of an outage. That is about 65,000 requests/s per authority for 300,000 providers. | 3, 4 | Any record could be that of a run without the authorities. | the same: 0 queries |
| An update after two restores in one outage revives a withdrawn provider for good. | 3, 4 | Its receipt ended the wait for the directory. | Only an independent request does. |
| A copy on another host advertises the old host's last address for ever. | 3 | A default address was guessed from the other fields. | Bit 0 of the issue time marks it again. |
| A snapshot replaces a later explicit address with the default one. | 3 | the same | the same |
| An undated request waits for the whole outage of the authorities, although the system clock was right. | 3 | The local time was no longer stored. | It ends the wait after 9 s again. |
| A node without a header saves an advertisement, and omits its endorsement with an operator name. | 3 | An unknown version counted as 4. | The call waits for a header, and is refused. |

Most existing tests had moved to version 4 with the harness's default, which hid the undated request. With `-tags long -protocol-version 3`, only the six tests of that version's known issues now fail.

## Options for the first three

| Option | Result |
|---|---|
| Retry more slowly | Removes the load, but neither withdrawal. A second restore would also stay listed for minutes after the authorities return. |
| A bit of the issue time in both formats | Rejected: format 2 has flags so that its times need none. |
| **A flag on content that was resumed without the directory's answer** | Any other record proves that a confirmed run signed it, so the cohort decides alone. Format 1 uses bit 1, as the previous release does. |
| Clear that flag when the authorities return | Rejected on paper: it is a change of every such provider within seconds. Keeping it costs one query at the next crash. |

The flag alone would only postpone the withdrawal: the directory keeps the unsaved change for 30 days, and the next start without a record would apply it.
So a confirmed record overrides the writes from more than 2 s before it. The cost is that of the previous release: a withdrawal that neither the disk nor the cohort has stored does not end a listed record.

## Reachability

Only serving nodes get a seat probe. A default address is now also reachable if it is the socket's own IPv4 address, or is configured and has the IP address that the authorities observe.
Neither notices a firewall. That needs a call from a host that the node has never contacted, and a node in mode `provide` answers none. An untranslated IPv6 address does not count, because home routers filter those.

## Tried without a finding

| Question | Result |
|---|---|
| Lying authorities, or a replayed answer | By reading: f+1 must sign the same times with the request's nonce, and only the provider's key can state a time. |
| Lying members | By reading: the record needs the provider's signature and a certified snapshot from after the start. Hiding it only leads to the directory. |
| A content version from a fast clock | A cohort admits none, because it is at most the issue time. A file's are lowered at the start, which had no test. |
| The activation | One extra record per topic, at its next renewal, and no report. Every lookup was complete and listed the provider. |
| A reachability that flips at each check-in | 20 flips in 20 minutes took 48 records in place of about 40, and no report. Every lookup was complete. |
| The tests of earlier releases' files, under version 4 | All pass but two, which imitate a record of format 1 with an explicit address. |
| 37 scripts that restart, restore, upgrade and withdraw real processes | 35 pass. Two cannot provoke their refusal, nor can they with the previous release. |
| Flaky tests | None in 55 runs of the content version's tests on two cores, 87 of this review's on one, and 22 of both under the race detector. The reference model passes 56 seeds. |

## Not fixed

- A lease below the ticket's `MinLease` needs a new ticket, so it waits for the authorities. A ticket of version 3 had no such limit.
- Between the header that activates version 4 and the start of its cohort, a record still omits operator names. The next renewal adds them.
- Under version 3, an unconfirmed record with other content than the disk's counts as a write at its issue time, which hides an earlier withdrawal. It takes two different backups in one outage. Found by reading.
- `provider` and `registration` have 4,546 lines, against 4,497 in the previous release. Removing copies of other packages' methods saved 39. Coverage showed no dead branch, only error paths and cases that other packages test.
