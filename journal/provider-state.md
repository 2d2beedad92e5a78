# A provider never forgets what was saved

[A content version](content-version.md) has replaced the first rule, the bits in the issue time and the deferral.

The provider stored one intent per topic, which served as the request, the saved content and the reason to clean up.
Thirteen bugs in `bugs/` came from that. A topic now has the last saved advertisement, the pending requests and a pending release.

| Rule | Reason |
|---|---|
| The file holds the latest issue time that this data directory has used or seen. A later record of the key overrides the whole file, unless it can be an unstored renewal ([N120](bugs/n120-undated-request-is-dropped.md), [N160](bugs/n160-dated-change-is-dropped.md)). | It shows that the file is an old copy, whatever the file holds. No request needs a date. |
| Only a saved write or a request to withdraw changes the saved advertisement. | No refusal or error can end it. |
| A request is refused only while its caller waits. | Every other caller was told that the node keeps trying. |
| The core signs a change only once the ticket admits it. | A refusal has nothing to undo, and the saved content is published even after its lease has lapsed. |
| Files follow the state in the background, and the state never follows a failed write. | A disk fault delays nothing but new advertisements. |

The file keeps its name and its three fields, and gains optional ones. Files of both earlier releases load without a migration step.

## Rejected

| Option | Fault |
|---|---|
| Store a digest of the predecessor, and adopt a record that matches neither it nor the request | A later write that returns to the predecessor looks like its renewal. |
| Store each issue time before the record is sent | A stalled disk would stop renewals. |
| Let a PATCH wait for the reconciliation before it is stored | Its timeout would mean "unchanged", whereas `not_saved` promises retries. |

## Related leads

- A libp2p application that restarted in a directory outage lost its ticket to the automatic withdrawal. The ticket now stays until its release is confirmed.
- A late renewal was not reported while changes superseded each other. The lag now belongs to the saved advertisement.

## Faults of the first version

Reading found both, and each test failed before its fix.

- A receipt counted only if it was later than the stored time, which an earlier run's clock can put 2 s ahead. The call succeeded, and the topic
  ended. The order of the requests now decides (`TestAdvertisementIsKeptIfThePreviousRunHadALaterClock`).
- A request whose ticket expired after it was sent could be refused, although the cohort can hold its record (`TestRefusalEndsNoRequestThatWasSent`).

A model tester found more on real processes, all with files of f1cdbf1. `upgrade_test.go` and `address_test.go` have the tests.

- A date from a fast clock of that release survived if a request came before the first measurement. Future times are now discarded in every case.
- After a rollback and a second upgrade, unmarked renewals made the default address explicit. The stored address now always counts as the default one.
- An explicit address with the node's port number counted as the default one. For any unknown address, the issue time now decides.
- An upgrade dropped a pending change; see [W12](bugs/w12-backup-with-pending-write.md).

## What it costs

While a request is pending and not [deferred](bugs/n120-undated-request-is-dropped.md), each renewal writes the topic's file. If the node crashes before that
write ends, the change [waits for the authorities](bugs/n160-dated-change-is-dropped.md).

## Test

`TestProviderFollowsReferenceModel` runs seeded sequences of requests, refusals, outages, five disk faults, clock errors, power losses
and restores against a cohort in virtual time. The model knows only the replies. It checks every signed record, and that provider,
cohort and ticket slot converge. `-seeds N` selects the number of sequences.
