# N50: under read overload, a member that fell behind stayed behind

- **Found by:** a note of unreleased work: in `goodput-links.json`, one member's snapshot aged to 46 s.
- **Symptom:** in virtual time, with uplinks of 1 Mbit/s full of lookups, a member that was cut off for 15 or 25 s had not caught up 25 s later. Such a member cannot vote.
- **Cause:** members' fetches have a quota of their own, a fifth of the egress. The transport also charged each response to the sender's share as a host, 1.5 kB/s on that link.
  One response left the member in debt for up to 37 s per server, in which its fetches were refused as background.
- **Fix:** a response that the members' common quota covers is exempt from the host's share.
- **Cost:** one lying member can now take that fifth of an honest member's egress. Before, that took 16 liars.
- **Verdict:** partly fixed. The member had caught up after 15 s in 10 of 12 runs, and in 0 of 3 before.
- **Open:** in the other two, up to 12 hedged queries for one page and three fetches of the same batches shared the member's receive window. All timed out, after 4 and 2 s, and were
  repeated. The window is small, because a slow server looks like a slow downlink. A fix must stop hedging while a response arrives, which the seat cannot see. It was not attempted.
- **Tests:** `TestResponseWithItsOwnQuotaIsExemptFromTheHostShare` in `transport` loses 29 of 33 fetches without the exemption, and 1 with it.
  `TestMemberCatchesUpDuringReadOverload` in `test/overload` is expected to fail in some runs.
