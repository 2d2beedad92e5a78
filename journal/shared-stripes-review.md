# A review of the shared stripes

We attacked [the shared stripes](shared-stripes.md) with quiet networks, load, liars and changes of layout. Figures are from virtual time, one run each, unless they say otherwise.

## Quiet regions

Below one to four lookups per second, a region had no servers. Any report now starts eight of them for three minutes. That needed three further changes:

- **One estimator suffices for those eight.** A seeker with a lookup every 40 s reaches too few estimators for a median. A lying estimator gains nothing that a lying seeker did not have.
- **They verify offers instead of rounds.** With 12 cohorts, the roots alone would verify 480 certificates in ten rounds. The whole region now verifies fewer than half as many, and no forgery reaches a seeker. The polls remain: four per cohort and round.
- **An estimator asks the others once its own count has doubled.** Every start now passes through the quiet state, which otherwise lasted 25 s under any load.

| 600 peers, 4 cohorts, 5 lookups/s in five regions | p99 of returning seekers, ms | Datagrams at the seeker | Datagrams that peers send | Servers' pairings per second |
|---|---|---|---|---|
| Before | 272 | 41 | 25 | 0 |
| After | 148 | 19 | 60 | 23 |

The rotation test again has 64 peers, and no demand but that of its one seeker.

## Findings

Each has a test.

| Finding | Before | Fix |
|---|---|---|
| One stale offer that came with a new header or referrals ended the pass over the shared servers. The seeker then pinned at a member, and fetched from it | 710 ms in a trace of real processes | The pass continues until three offers |
| An honest weight grows with the number of servers, so a limit on reports per host let feigned demand feed itself | 40 hosts: an estimate of 604,480 servers | A limit on weight per host, and no window of 0.5 s: at most 80 |
| The members' pass was free whenever the shared servers were silent, which is also how overload looks | 1,034 calls for 200 lookups | The sweep's reserve pays: under 300 |
| A parent could add elements to an unverified index in every round | No bound but the sample | One verification per 128 KiB of a cohort's changes |
| A parent could make its child offer forgeries to 15 seekers again after each minute, and those avoid the child | | All offers are verified for ten minutes. A failed audit falls back on an earlier version |
| One referral with many replicas made a seeker abandon its shared servers for that topic | 80 ms instead of 40 | Two usable shared servers take precedence |
| One hidden version made a seeker drop the servers that denied it | 2 of 6 servers left | A denial in a hedge is no failure |
| After a change of depth, a seeker kept the old stripe's servers for good, and learned the header only at its topic's next rotation. A host in both lists could answer from the stripe that was retiring | 60 to 100 ms instead of 40 | The newest stripe with four servers wins, and a former estimator is asked for the header |
| A seeker that returned after its quiet region had stopped tried four stopped servers | | It tries one |

The first finding is probably a cause of the distant servers at full size. With 72 cohorts most responses carry a new header or referrals, and with 4 to 16 few do. No run at full size has confirmed that.

## Load

8,000 seekers, 2,000 lookups/s, 1,000 topics with a Zipf popularity, 3,000 peers, 16 cohorts and the mix of liars:

| | p50 / p99 of returning seekers, ms | Refused |
|---|---|---|
| All first lookups within 4 s, at one authority | Not finished | Over 1,100 |
| First lookups over 20 s at seven authorities; one region (40 ms) whose 172 servers run | 99 / 195, and 99 / 201 with the last two fixes of the seeker | 0 |
| The same in five regions, 20 to 32 s after a cold start | 119 / 359 | 0 |

So the earlier p99 of 1.6 s probably measured 2,000 first lookups per second at one authority. The last row overlaps the start of the servers, which takes about 22 s, and the seekers' retries, 12 s apart.

## Without result

- **Hidden certificates still cost the detour:** a p99 of 320 ms before the fix above and 325 after. A seeker meets each liar once, and then needs a member, none of which it has measured. Only ballots in every lookup would prevent that.
- **Preferring shared servers to a topic's replicas did not shorten the loaded tail.** We had blamed the ballots for its 22 ms of probes. Seekers that still lack servers are the likelier cause.
- **Fetches that fail at the server of the pin.** With 350 real peers, 4 of about 5,000 fetches found their version missing. In the slow lookups that we read, the server was silent or slightly late, and a near one took over. Six behaviors of the mix
  pin honestly and attack the fetch, and each liar changes its behavior every 30 s, so a reputation expires. Virtual time hedges 3 to 4% of the fetches, and the machines 8% at a steal time of 6 to 40%.
- **Stale offers** never turned a complete result into a partial one: three of them lead to members that are drawn from the descriptor.
- **The extra 2 kB per lookup did not recur** against 0ebe22f. Real processes, one run each on shared cores: 7.1 kB then and 6.6 now at 350 peers, and 9.1 and 9.0 at 700 peers with 8 cohorts.
  A returning lookup makes 1.6 calls for its snapshot and 1.4 for its records, because it races servers beyond 45 ms. Its reports add 30 bytes. Choosing the servers takes about 1.1 kB once.

## What remains

- Reports are not validated, so forged source addresses evade the limit per host.
- One report per three minutes keeps eight servers of a region running.
- A change of depth downloads the stripe again, also at a host that holds it under the old depth.
