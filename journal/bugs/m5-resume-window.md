# M5: a resume token did not work in its last seconds

**Found by** model testers. A resume 17 or 18 s after the refusal was refused, which forces a new draw.

**Cause.** Members served a state for 20 s from its timestamp. A snapshot can be 8 s old when it is pinned, and a sample can then last 25 s.

**Fix.** Members serve the records of a state for 33 s. Compaction still happens after 20 s.
Replicas keep 20 s, and a seeker falls back on the members.

**Cost.** A seat keeps 13 s more of replaced tree nodes. The memory was not measured.

A host also keeps the last view of a retired seat for 13 s. Retiring the seat itself later was tried first, and exceeded the limit of
`TestHandoverKeepsLookupsCompleteAndRetiresOldSeats`.

**Tests.** `TestRecordsOfASnapshotOutlastTheResumeWindow` and `TestSnapshotOfARetiredSeatOutlastsTheResumeWindow` fail without the fix.

**Reproduction.** `resume-before-token-expiry.mjs` and `resume-fails-within-20-s.mjs` failed before and pass after.

## A resume ignored its own parameters

A model tester resumed a sample of 2 with `--count 4` and got 2 providers as complete, and a partial result despite `allow_partial=false`.
A `count` or `proof` that is neither the original value nor the default is now an error, and an explicit `allow_partial=false`
refuses a partial result. The default count must stay accepted, because earlier clients always send it. `TestRefusedSampleResumesOnItsSnapshot` covers this.

`TestMemoryLevelsOffWithShortLivedTopics` waits for the retention before it measures the heap. With the former 20 s it counted retained states as a leak, and
failed at random. It now waits for 33 s, with the same workload and limit.
