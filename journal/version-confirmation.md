# Version confirmation

## Problem

A seeker pinned the first valid, complete snapshot. A lying coordinator can hide a manifest from honest replicas, and any lying server can offer it.
The seeker may not change its snapshot, so it ends up sweeping all shards. The liar `hide_manifest` does that. In the harness of [lookup-tail.md](lookup-tail.md)
it raised the p90 from 129 to 389 ms and the p99 to 2,083 ms, and a lookup was refused. [spec/server-choice.md](../spec/server-choice.md) has the rules.

## Options

| Option | Verdict |
|---|---|
| Three full offers, and two must be equal | Needs no new message, so it serves networks before version 4. Honest replicas offer one of two versions, so disagreement is no evidence, and two liars suffice. p99 without the attack: 234 ms, and 36.8 kB |
| Each replica lists all of its fresh versions | Chosen. An honest replica that lacks a version says so. 8 bytes per version, in place of a probe |
| Confirmation at members too | Not needed. A member serves every state that it has signed, so most honest members hold any certified one |

## Results

`-tail.liars hide_manifest`, 1,000 measured lookups, one run each:

| Variant | p90 | p98 | p99, ms |
|---|---|---|---|
| No confirmation | 389 | 1,625 | 2,083 |
| Two more holders than deniers; the best of three offers | 234 | 1,054 | 1,974 |
| Five near replicas and triple hedges. Two lookups were refused | 175 | 809 | 1,564 |
| A disputed version waits for all ballots, and a falsely confirmed one may use the sweep's reserve | 196 | 689 | 1,010 |
| More ballots at the first dispute | 211 | 670 | 1,104 |
| A denied version is not pinned while other servers remain | 219 | 503 | 823 |

The use of the sweep's reserve was withdrawn afterwards, and the last rows were not measured again: it raised the fetches of a lookup whose records are
unavailable everywhere from 9 to 21. The review below restored a part of it.

Without the attack, confirmation costs 4 to 5 ms in a typical lookup, and six datagrams. With only three near replicas it raised the p99 from 204 to 251 ms, because a seeker
that had lost one waited for a distant ballot.

## Review

Each attack has a test that failed before its remedy.

| Attack | Effect | Remedy |
|---|---|---|
| Liars confirm a version and withhold it | The honest deniers were penalized at the pin. The liars were not, because the engine takes the failure of all holders for an outage. The next lookup chose them again | Penalties follow the delivery of the records |
| One `unavailable` among silent holders | The last error decided that the holders merely lag. The sweep got one call per second, and was refused | Only if all answer that do they count as lagging, and one call uses the reserve even then |
| Hinted liars answer after 450 ms, deny every offer and withhold | Seven waits for ballots, and then five hedges, left no time: refused | Confirmation ends after 800 ms, and the holders' pass after half of the remaining time |
| A near liar names accomplices as neighbors, in two lists for one cohort | Eight near, silent servers outranked all members: 6 of 6 lookups were refused. Honest-looking lists of four caused 2 refusals in 15 | One list per cohort, and a free pass over random members |
| `list-neighbors` from a forged address | 192 probes with 16 small cohorts | Quotas per validated host and in total |

With `-tail.liars hide_manifest`, 500 seekers and 1,500 measured lookups, one run each, the remedies together moved the p99 from 1,525 to 418 ms and the p99.9 from 2,125 to 839 ms. That run still had three reserve calls.
Those broke the limit on a failing lookup's datagrams (44 against 42), and even one took 39 to 42 instead of 31. Six of those are probably the transport's uplink probe, which follows each 12 kB.
The holders' pass now omits its fifth call if several lack the version, which gives 31 to 34.

If liars confirm a hidden manifest and then all answer `unavailable`, the sweep has five or six calls to find an honest member. By calculation, about 0.03% of such lookups are still refused.
First lookups have no history, and their p99 under the attack is still 1.9 s.

## What remains

**The attack still reaches the p99.** Before the last row, 17 of 1,000 searches pinned a hidden manifest. In 13 of those the liars were a real majority of the
replicas that had answered, because the 25 replicas of one region can hold many more than 20% liars. A larger quorum would make every lookup wait for distant replicas.
The better remedy is a cheaper recovery: only replicas that follow the members directly load a version on request, and a seeker does not know which those are.

Ballots come from unverified referrals, so a liar that controls all of a seeker's referrals controls its ballots. That costs time, and never changes a sample.

## Wrong guesses

- We let the first of two extra ballots decide. If it came from a liar, two liars against one honest replica were enough.
- We took the best of three offers. Three liars' offers then pinned a version with 8 holders and 16 deniers.
- Before version 4, two honest versions and a hidden one tied in one run of 200. The third offer now asks two more replicas.
