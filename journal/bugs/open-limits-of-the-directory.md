# Open: limits of the directory that the documents admit

A model's review of the documents listed these, and a model tester found the last. No fix was attempted. Each test in
`internal/authority/ledger/known_issues_test.go` is expected to fail.

| Issue | The test shows | Why it stays |
|---|---|---|
| `roster-capture` | one IPv6 /48 with 256 of 512 hosts gets 68 of 160 seats | A /48 can also be 256 unrelated customers. `require_seat_invitation` prevents it. |
| `roster-capture` | after a partition of one header lifetime, 20 of 100 hosts get all seats | The ledger cannot tell that from a real loss of 80 hosts, after which it must draw. |
| `old-credentials` | two of seven authorities still sign tickets and invitations after a growth from four | Neither carries a date that those two could not forge, so a fix voids every honest one. |
| `full-ledger` | 1,048,576 uninvited keys keep an invited one out | The bound is that of a snapshot's encoding, so a fix has to evict keys. |
| N6 | a restore of all authorities from backups undoes a later ban | The ban was only in the lost blocks. A header has salted fingerprints, and no subnets or invitations. |

No test covers the capture of a network's first roster, or the blocks and open votes that a lying authority inflates.
