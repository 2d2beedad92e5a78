# W34: `require_seat_invitation` gave every cohort to one host

- **Found by** a model tester.
- **Symptom.** Four invited keys on one host satisfied "invited hosts fill a cohort". Each cohort then had one seat.
- **Cause.** `checkRemainingRoster` counted keys, and compared them with hosts.
- **Fix.** It counts hosts: as a replicated rule from protocol version 3, and before that as a condition of each authority's vote (`CheckVote`).
- **The same mistake elsewhere.** The three quarters for `protocol_version`, and `versions` and the groups' `roster_size` in `authority status`, counted keys too.
  They now count hosts. The other uses of `RosterSize` compare hosts with hosts, except [H4](h4-upgrade-with-shared-hosts.md).
- **Test.** `TestKeysOfOneHostMeetNoStricterSeatPolicy` fails without the fix.
- **Reproduction.** `seat-invitation-counts-keys.mjs` is recorded as failing at f1cdbf1, and passes (1 run).
- **Cost.** A rule of protocol version 3.
