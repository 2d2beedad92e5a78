# N40: a provider on a slow path never got its successor's descriptor

**Found by** a model tester. With 700 ms each way on saturated cores, renewing providers were missing from complete samples after a handover, and their logs showed failed fetches.
With spare CPU time it saw only the failed fetches.

**Cause.** A provider needs the descriptor to reach any member, so nobody flags it meanwhile. A first call to a holder takes two round trips and the transfer,
but ended after 3 s. The whole fetch ended after 5 s, which also cancelled the call that replaced a silent holder.

**Fix.** Both timeouts grow with the measured mean round trip, from 0.75 s on, up to 8 s and 13 s.

**What remains.** Header, descriptor and escalation take up to five round trips, and members allow 6 s. That is [row 21](l3-timing-of-the-flag.md): the flag is late by the difference.
A server that sheds a request for a header or a descriptor does not flag either.

**Cost.** On such a path, a call to a silent peer stays open for longer. Hedging is unchanged.

**Tests.** `TestDescriptorArrivesOverASlowPath` uses the real transport. In `TestProviderOnASlowPathRenewsAfterAHandover`, complete results lack the provider without either part of the fix.

**Reproduction.** The tester's script passes on idle cores also before the fix, so it was not rerun.
