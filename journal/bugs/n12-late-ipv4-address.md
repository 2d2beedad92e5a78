# N12: an IPv4 address that arrived 3 s late cost a member its seat

- **Found by** a model tester, with members that started with IPv6 only. Lookups were refused for about 60 s in 3 of 5 runs.
- **Cause.** With entry points, the route was checked only with the names, every 60 s. Meanwhile the node checked in over IPv6. The authorities
  took that as a move without a seat offer, which removed it from the roster.
- **Fix.** The route is checked every 250 ms while there is none. A check-in over the other IP version leaves a reachable member's admission as it is.
  It does not count as presence, so a host that has lost IPv4 for good leaves the roster like an absent one.
- **Failed attempt.** The faster route check alone left 12 s of refusals.
- **Cost.** Four route lookups per second on an IPv6-only host with traffic. They send nothing. A member that has lost IPv4 stays in the roster for about 2 minutes.
- **Tests.** `entry_test.go` in `relay`, and `TestCheckInOverTheOtherIPVersionKeepsTheSeatUntilThePeerIsAbsent`, which fails without the fix.
  `late-ipv4-disables-cohort.mjs` ended with 1 of 4 seats before, and passes without a refusal.
