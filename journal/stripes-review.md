# A review of the stripes

We read the stripes, the replica tree under large updates and the shared servers against their specifications, and ran lying replicas on in-process networks.
No liar changed a result: every snapshot is checked for freshness when it is offered, whichever version the ballots prefer, and the search ends before the first rank leaves.
Four of the six faults were at changes of depth, which had only been tested with headers that replace no cohort. Each has a test in `seeker/stripe_faults_test.go`.

| Fault | Effect | Fix |
|---|---|---|
| A split came with a rotation of the root cohort. Servers and authorities interleaved their referrals by the serving header, and seekers read them by the announced one | Without any liar, pins, locations and introductions put replicas in wrong stripes | Interleave at the larger depth, which is correct for both |
| A header that unsplits a striped topic was announced | Until its handover, each lookup asked one replica for all stripes, and then the members of all 16 shards: 406 instead of 92 ms | Keep the serving header's depth |
| A seeker learned of a split from another topic or its own polls | No server sent it new referrals for up to 60 s, but replicas narrow after 30 s | It asks once that header is active |
| The first referral after a split came from a liar | It moved even the proven replicas to other stripes. The next two lookups swept all shards | A split makes the proven draw due |
| Sixteen stripes claimed to be busy | Sixteen fetches in series refused the lookup at a round trip of 350 ms, or at 40 ms if they also withheld records | No further serial step starts after 1 s |
| One stripe denied the version | All stripes got further ballots: 6 per lookup in each honest one | Only unconfirmed stripes get them: 2 |

## Checked without a finding

- Eight steps from one stripe to four and back, with and without rotations and a fifth of the replicas withholding. Regular, polling, rare and first-time seekers never read from a member, and a watch saw every change.
- A stripe whose replicas are all dead or withhold costs about 1 s per lookup at a round trip of 40 ms. If all stripes do, a lookup takes 3.5 s.
- Partial samples in a stall, and proofs of weighted and tagged samples with reserves.
- By reading only: the bounds on records that a delta sends whole, the calls outside the retry budget, the ledger's steps after a restore, and shared stripes above depth 0.

## The tail in four stripes

The p99 of returning seekers is 200 ms in four stripes and 140 for a whole topic of 2,000 records (500 seekers, one run each). Nearly all slow lookups hedge a fetch: 7% do so, against 1%.
A whole topic's fetch is raced, and a striped one is not. The probable reason is that its responses are too short to be timed, so the link never counts as fast.
Presuming a fast link, as for shared servers, left the p99 at 199 ms. With all liars withholding, it gave 208 instead of 229 ms for 6% more bytes. We left it out, because the responses of a topic that needs stripes are longer.

At 80 lookups/s on real processes, a lookup took 9.1 ms of CPU time in four stripes and 7.3 for the whole topic (one run each, on a busy machine).

## Not fixed

- A dead stripe is swept from the members in every lookup. The seeker tries another region's replicas only after overload replies.
- A server that lacks the header of a split still interleaves at the former depth. The seeker forgets each misplaced replica at its first denial.
- The proven draw after a split corrects only the replicas that it draws, and waits for a lookup 10 s after the previous draw.
- More stripes cannot bound the memory against ground positions: 16 attempts per key reach any one of 16 stripes. The bound is the size of the whole topic.
