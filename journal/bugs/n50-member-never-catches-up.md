# N50: under read overload, a member that fell behind stayed behind

- **Found by:** a note of unreleased work: in `goodput-links.json`, one member's snapshot aged to 46 s.
- **Symptom:** in virtual time, with uplinks of 1 Mbit/s full of lookups, a member that was cut off for 15 or 25 s had not caught up 25 s later. Such a member cannot vote.
- **Cause:** members' fetches have a quota of their own, a fifth of the egress. The transport also charged each response to the sender's share as a host, 1.5 kB/s on that link.
  One response left the member in debt for up to 37 s per server, in which its fetches were refused as background.
- **Fix:** a response that the members' common quota covers is exempt from the host's share.
- **Cost:** one lying member can now take that fifth of an honest member's egress. Before, that took 16 liars.
- **Second cause (N134):** up to 12 hedged queries for one page and three fetches of the same batches shared the member's receive window or downlink. All timed out, after 4 and 2 s, and were
  repeated from the first byte. Behind a downlink of 256 kbit/s, a member was still behind after 120 s.
- **Second fix:** two calls at a time get 15 s once their response has begun to arrive. A restore hedges after 1.5 s instead of 0.3 s, and gives up its state after 5 s instead of 2 s.
  That member now catches up in 16 to 30 s. Extending every such call, with the former hedges, failed in 2 of 3 runs of 40 s.
- **Its cost:** each silent signer delays a restore by 1.5 s. Two liars that send their responses slowly can hold both extensions, which leaves the other calls their former timeouts.
- **Verdict:** partly fixed. Under read overload, the member had caught up after 15 s in 0 of 3 runs at first, in 10 of 12 after the first fix, and in 13 of 14 after the second.
- **Open:** in the last run its certificate was 8.8 s old, and the limit is 8 s. That run was not traced. The difference between the last two results is within chance.
- **Tests:** `TestResponseWithItsOwnQuotaIsExemptFromTheHostShare` in `transport` loses 29 of 33 fetches without the exemption, and 1 with it.
  In `test/overload`, `TestMemberCatchesUpOverASlowDownlink` fails without the second fix, and `TestMemberCatchesUpDuringReadOverload` is expected to fail in some runs.
