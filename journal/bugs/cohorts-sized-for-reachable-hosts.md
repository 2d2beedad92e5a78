# `init` sized cohorts as if every honest host were reachable

**Found by** a model's review. With a quarter of the honest hosts behind NAT, liars on 20% of the hosts hold 25% of the seats. The review calculated that a cohort
of 160 then exceeds its bound 38 times a day, instead of once a week. No fault is needed, and nothing showed it.

**Fix.** If an authority has a public address, `init` requires `--reachable-share`. It refuses if no size suffices, also with `--set cohort_size`.
It records both shares in `sizing.json`. `authority status` compares them with the share of running hosts that are on the roster.

| Decision | Reason |
|---|---|
| No default share | Any guess is wrong for somebody: 75% triples every cohort, and 50% has no size. |
| A file beside the genesis file | The first version used a field outside the network ID, on the wrong guess that the previous release refuses a genesis of version 4 anyway. It starts with one, and the operators can return to version 3 for it, but it rejects unknown fields. Without the file, the warning is still right for 20% liars. |
| The measure assumes that the liars are among the reachable hosts | The authorities cannot tell a network without liars from one with them. With `m` of all hosts reachable, the liars hold `liar_share / m` of the seats. So an exact estimate can draw a warning while nobody lies. |
| Advertising hosts in mode `provide` count as unreachable | They hold no seat, and a liar would not choose that mode. Hosts that only seek are not admitted, and so are not counted. |
| The warning leaves the exit code and `/healthz` alone | No restart corrects it. |

**Mistake.** The first version divided by all admitted hosts. A departed key stays admitted for up to four hours, so by calculation 15% hourly churn would have shown about 70%
without any NAT, and advised cohorts of about 500. The authority now counts the hosts that check in (`TestDepartedHostsDoNotLowerTheReachableShare`).

**Cost.** A script that creates a public network needs one more flag. Cohorts have 361 seats at 80%, instead of 160. The census keeps one more set of hosts.

**Remains.** The authorities do not raise `cohort_size` themselves: a flood of unreachable keys could then enlarge every cohort.

**Tests.** `TestPublicNetworkIsSizedForItsReachableShare` fails without the fix. `TestOverviewMeasuresTheReachableShare` and
`TestReachabilityWarnsOnlyIfCohortsAreTooSmallForTheMeasuredShare` cover the status.

An operator who sets `cohort_size` needs no share, because `init` then derives nothing from it. Requiring it there too broke every script that creates a small test network on public addresses.
