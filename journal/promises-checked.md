# Promises checked against records of clients' requests

A model tester who wrote none of the code recorded requests and replies on real processes of 22ae29b, and checked them with a checker of its own, which found 4 of 4 planted faults.

- **Five random runs** had 4 authorities, 8 or 25 servers, 10 providers, 3 seekers, 6 to 8 watches and split topics: 26,426 complete reads and 1,300 saved writes. The faults were kills, pauses,
  partitions, full disks, restores, clock steps, outages of the authorities, 20% liars and slow watchers.
- **One run of 2,325 peers** had 16% liars, a lying authority, clock offsets, churn, power loss and a partition.
- **An earlier tester's checker** ran its suites for damaged disks, restores in a gap, header lifetimes, outages, a lost quorum and power loss. It was changed to accept 409 for a superseded write.

None of these runs had a wrong answer. The broken promises come from scripts that aim at one fault.

| Promise | Result |
|---|---|
| Returned records are signed, and their leases run | held: 465,000 records |
| A complete result holds every saved provider | held: 144,000 checks |
| It holds every provider that renews, or has tried for 60 s with a ticket; a node renews across restarts; omissions are marked | broken by [N230](bugs/n230-provider-without-a-descriptor.md), fixed since except for [N174](bugs/n174-provider-with-two-headers-that-servers-lack.md); otherwise held |
| Withdrawn and replaced records disappear; a restored node adopts its later write | broken by two cases of [A2](bugs/a2-backup-undoes-withdrawal.md), open; otherwise held |
| Shards get their shares, and samples are uniform and distinct, also with filters and liars | held: over 127,750 draws, prefix shares were within 0.10 points |
| A receipt has a quorum | held: 11,380 receipts |
| A lookup ends or is refused in time | held within 6 s, and within 7 s in the suites |
| Resuming; paged listings; lookups at handovers; local replicas; relays; watches | held |
| Renewals and lookups continue without authorities | broken by [N217](bugs/n217-header-without-its-descriptor.md), partly fixed, and [N218](bugs/n218-header-that-only-clients-hold.md), open; held in the outage suite |
| Recovery from a lost quorum, power loss and restored member disks | held; another tester found [N215](bugs/n215-restored-members-resume-a-sealed-cohort.md), fixed since |
| No wrong lease with clock errors of up to 120 s | held; the corrected clock itself was not measured |
| Damaged files; withdrawals on a full disk; PUT and PATCH; HTTP failures; SIGTERM; no gap at a restart; late renewals show | held |
| Valid proofs and draws verify | held; altered ones were not checked |
| 15% hourly churn; a split into 4 shards; one of four authorities stopped or lying | held in short runs |
| Changing addresses | held in 51 changes on 78afbb8; [N125](bugs/n125-longer-address-needs-a-ticket.md) is partly open |
| A rolling upgrade from f1cdbf1 | held: 1,680 complete listings of another tester |

**Not checked against a record:** scale, 3,000 lookups/s on a hot topic, availability with 160 seats, 16 shards, the delay of writes at a handover, issuer filters, and the promises of the command line,
libp2p, Delegated Routing, governance, connectivity, access control and resource limits. Other testers tried the interfaces and the operator's tools with scripts.

On saturated cores, earlier records had refusals that took 8 s, and one cohort that had not recovered from a lost quorum after 270 s.

Two of the random runs, with restores, clock steps and outages of the authorities, were repeated on c25851c without a violation.

## The testers' reproductions

e2577ce passed 119 of the 125 scripts with which model testers had shown the W, H and M bugs, and all 13 on connectivity and operations.

| Scripts | Why they fail |
|---|---|
| [M10](bugs/m10-total-record-length.md), two | The limit on a whole record stays. |
| [M12](bugs/m12-unclassified-go-errors.md) | Its list of exported errors lacks the new `ErrClosed`. |
| W3, and two of W10 | Their setup relies on behavior that the fixes changed. Copies with a new setup pass. Other testers confirmed that they are as strict, and that they show the bugs on f1cdbf1. |
