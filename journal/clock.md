# Checking the clock

A seeker whose clock is 30 s slow would call a 35 s old snapshot fresh and return expired leases, and no
certificate can reveal that. It needs the time from the network, where 20% of the peers lie, without
adding a round trip to its first lookup.

## Authorities first

The first version asked only a cohort. With half of all clocks 1.5 s off there is no majority, and 29% of the
lookups of the `clock-skew` scenario were refused. Now the authorities are the source, and members, whose clocks
they corrected, are the fallback.

A reading proves an interval, and the (f+1)th tightest bounds hold whoever lies, so a seeker waits for two of
four authorities. Two that jump together would then move every peer, so a large or later correction needs 2f+1.

Two runs of that scenario on a shared, busy machine were 100% complete without violations. First lookups had a p99
of 543 ms, and of 361 ms on a later commit with other changes to the transport. In the second run, temporary tracing
showed that 45% of first lookups waited for the clock, for at most 157 ms, and none of the 30 slowest did.

## The rule for members

I rejected the median of the answers on paper: liars can answer first, and in an old cohort they may be
the only members left. The estimate instead bounds the median of all *queried* seats, whatever the silent
ones would say.

Confirming and correcting need different evidence. A false confirmation needs a wrong clock, liars who
know its error, and 8 liars among 15 seats (0.4%). A false correction would harm a correct clock, so it
takes a majority of the whole cohort. The common case is then 15 small requests, concurrent with the pin.

## Failure: escalating on silence

The first version tripled the sample after every 300 ms without a result and retried at once. That is
right for silent liars and wrong for overload. On a saturated shared machine every reading exceeded the
1 s round-trip limit, so each attempt reached all 160 seats and failed. Profiles showed the check at 35%
of the seekers' CPU with 2,000 peers, and at 25% of the peers' CPU with 20,000.

Now silence grows the sample once, to 31, and only if somebody answered. Only disagreement involves the
whole cohort, and failures back off to 4 s. With a silent cohort and a caller that retries constantly
(`TestSilenceCausesBoundedTraffic`), requests fell from 5,120 to between 270 and 285 per minute.

The 1 s limit stays, because a slower reading could be wrong by more than the clock allowance. A node
whose round trips all exceed 1 s cannot look up.

## Steps and suspension

Both appear as a divergence between the wall clock and the monotonic clock, and start a new check.
Meanwhile a backward step is ignored and a forward step is followed: it may be a suspension, and a clock
that is ahead only makes a seeker refuse.

## The authorities' share of the allowance

The manual allowed authorities the whole 1 s. With an honest authority 900 ms slow and a liar 950 ms below that, a
correct clock was set back by 1,375 ms. With the honest one 250 ms slow, the error was 725 ms. No rule can keep a peer
within 1 s of the true time from sources that are themselves 1 s off, so authorities now need 250 ms.
