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
unavailable everywhere from 9 to 21. A lookup that pins a hidden manifest can therefore still be refused.

Without the attack, confirmation costs 4 to 5 ms in a typical lookup, and six datagrams. With only three near replicas it raised the p99 from 204 to 251 ms, because a seeker
that had lost one waited for a distant ballot.

## What remains

**The attack still reaches the p99.** Before the last row, 17 of 1,000 searches pinned a hidden manifest. In 13 of those the liars were a real majority of the
replicas that had answered, because the 25 replicas of one region can hold many more than 20% liars. A larger quorum would make every lookup wait for distant replicas.
The better remedy is a cheaper recovery: only replicas that follow the members directly load a version on request, and a seeker does not know which those are.

Ballots come from unverified referrals, so a liar that controls all of a seeker's referrals controls its ballots. That costs time, and never changes a sample.

## Wrong guesses

- We let the first of two extra ballots decide. If it came from a liar, two liars against one honest replica were enough.
- We took the best of three offers. Three liars' offers then pinned a version with 8 holders and 16 deniers.
- Before version 4, two honest versions and a hidden one tied in one run of 200. The third offer now asks two more replicas.
