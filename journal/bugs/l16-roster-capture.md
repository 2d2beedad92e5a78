# Row 16: capture of the roster

**Found by** an earlier audit. Each situation is **impossible to fix without a new assumption**. The authorities see only addresses and check-ins,
and in each case those equal the ones of an honest network that must keep working. `require_seat_invitation` is that assumption, and prevents the
first and the last. The tests are in `internal/authority/ledger/known_issues_test.go`, and are expected to fail.

| Situation | The test shows | Argument |
|---|---|---|
| One IPv6 /48 counts as 256 hosts, as an IPv4 /24 does | with 256 of 512 hosts it gets 81 of 160 seats | A /48 can be 256 customers of one provider, or a whole network on one campus, which as one host would never reach `min_roster_size`. A coarser unit also only moves the problem, because a /32 has 65,536 such prefixes. |
| Honest peers are cut off for a header lifetime | 20 of 100 hosts get all seats | The ledger sees the same after a real loss of 80 hosts. If it never drew from the rest, the network would end with its last header. |
| An overload or a partition silences up to 60% | 20 liars hold 20 of 50 seats | To keep 20% below a third, the bound would have to exceed 60% instead of 40%. A real loss of half of the hosts would then stall the cohorts for 55 minutes instead of one epoch, and a loss in two steps still passes. |
| The first `min_roster_size` peers form the first cohorts | no test | Before the first header nothing but an invitation distinguishes the intended peers. |
