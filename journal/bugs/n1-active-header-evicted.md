# N1, the peers' half: announced headers evicted the active one

**Found by** a model tester. Consecutive bans queued many future headers. Providers found no active cohort and stopped renewing, and complete
listings lacked them.

**Cause.** A client kept its three newest headers, whether or not any of them was active.

**Fix.** Every cache keeps the active header, its predecessor and all announced ones, up to 128. A new peer walks back from the latest header
to the active one. Neither needs protocol version 3.

**Test.** `TestClientFindsAndKeepsTheActiveHeaderBehindManyAnnouncedOnes`.

**Cost.** A cache can hold 128 headers, and a new peer fetches those between the latest and the active one.
