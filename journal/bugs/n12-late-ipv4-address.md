# N12: an IPv4 address that arrived 3 s late kept a node in relay mode (partly open)

- **Found by** a model tester, with members that started with IPv6 only. Lookups were refused for about 60 s in 3 of 5 runs.
- **Cause.** With entry points, the route was checked only with the names, every 60 s. Meanwhile the node checked in over IPv6 and left the roster.
- **Fix.** The route is checked every 250 ms while there is none. In one run, the refusals then lasted 12 s.
- **Open.** A check-in over IPv6 during those 3 s still takes the node off the roster, so the tester's script still fails.
- **Cost.** Four route lookups per second on an IPv6-only host with traffic. They send nothing.
- **Tests.** `entry_test.go` in `relay`, and `late-ipv4-disables-cohort.mjs` in `test/knownissues`.
