# Regional replica lists

## Problem

A topic's replicas came from its root cohort's pool, which has no notion of distance and changes with that cohort. In five regions, a seeker had to probe many of them to find a near one.
[spec/replica-lists.md](../spec/replica-lists.md) has the rules. This page has their reasons. Figures come from the packages' tests unless stated otherwise.

## Finding regions

The authorities already probe every host, so four round trips per host cost one byte per vote. The hard case is the region without an authority, and the pair Asia and Oceania, whose round trips differ by (80, 10, 80, −10) ms.

| Distance | Verdict |
|---|---|
| sum of absolute differences | A host in Asia with 40 ms of access delay is equally far from both centers (calculated). |
| the same without the common offset | With all authorities in one place, every host looks alike. One lying authority can divide every region by reporting two values. |
| **range of the n−f closest differences, plus half their median** | All five regions are found, whichever has no authority, with 100 and with 5,000 hosts, and at least 98% of each one's hosts are in it. With one authority that reports 0, 4 or 1,004 ms at random, five regions remain, and up to 5% of the hosts of Asia and Oceania are exchanged. |

k-means needs a number of regions and moves its centers at every run. Founding regions among the outliers of the former centers keeps every index, and with 5,000 hosts no center moved in three redraws with new jitter.
Hysteresis at 3% and 2% of the hosts bounds the regions of 20% liars to 10, which leaves room for the real ones.

With real processes on four cores, 2,000 peers that join over 40 s, 20% liars and the links of five regions, the first header found all five from 101 hosts. No center moved afterwards, and each region ended with
a list of 200 slots, which is half of its 400 hosts. On loopback there was one region. The first run found only three: the scenario runner placed each authority's probe socket
by its ephemeral port, so four authorities probed from two regions. In a real network, `--probe-host` must likewise be at the authority's site.

## Drawing

**Length.** In a list of all hosts, the only candidates for a vacancy are newcomers, so liars would leave and return to take the front. A Fisher-Yates cascade avoids that, but moves other hosts at each death.
Lists of half the region keep the other half as candidates, and move nobody.

Share of liars in the first half of the front, with 20% liars, two lists, no honest churn and 64 epochs (one run each):

| Hosts in the region | Liars stay | Liars give up each later slot for one draw |
|---|---|---|
| 600 | 23.3% | 25.5% |
| 4,000 | 19.7% | 27.5% |
| 40,000 | 19.9% | 20.7% |

The first figure is noise: that row has about 600 independent draws. No host was in both fronts.

**A young network.** The hosts that form the first cohorts would hold every front for 40 minutes, beside all the seats. Redrawing a region whenever it doubles was the first plan, but a growing
network would then lose all its replicas at once. Each 25% of growth now ends one eighth of the terms, so a doubling replaces three eighths, and a sixfold growth all.

**Headers.** The first version also issued a header for a loss of 10% of the hosts. Three tests of the schedule failed, and a loss can mean that the authorities are cut off, so it now waits for the next rotation.
The header that splits a topic waits one block for a seed; a second header would have brought its lists 8 s later.

Regions and lists for 983,040 hosts take 0.45 s once per epoch (`BenchmarkListDraw`, one run).

## Telling the hosts

For 60,000 slots, per authority and epoch (calculated):

| Option | Egress | Fault |
|---|---|---|
| announce each header to all holders, as for pools | gigabytes | |
| a field in check-in responses | none | up to a minute late, and each holder then fetches its page from someone who lacks it |
| push each holder its page | 16 MB | 66 s at 2 Mbit/s |
| **push each page to four of its hosts, which pass it on** | 1 MB, and 2 MB for the new holders' check-ins | none of the four does with probability 0.16% |

A page has its own proof. That doubles a whole list to 28 kB, but any peer can serve whichever pages it has.

## Stripes

`defaultMaxStripeDepth` is 0, because seekers do not yet pin and fetch by stripe. With `epoch.MaxStripeDepth`, 250,000 providers get four stripes, and 100,000 of small topics two.
