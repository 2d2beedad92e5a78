# N142: the leak test timed out on a busy machine

**Found by** test runs at load averages over 200. With a busy loop and 0.3 cores, `TestMemoryLevelsOffWithShortLivedTopics` failed after 105 s: members shed its writes.

**Cause.** It kept 200 writes with leases of 4 s in flight, in real time. A slower machine saves none within its lease, and the retries sustain the [overload](l9-overload-sustains-itself.md).

**Fix.** The peers run in virtual time, with the same topics, concurrency and limit. A real authority cannot, so a second subtest sends it the same
ticket requests, reports of changes and releases. The sum of both parts has the original limit of 800 bytes per topic, and measured 256 to 287 in three runs.
A model tester found that a first version was weaker: it gave each part that limit, and omitted the reports of changes.

**Failed attempt.** A concurrency that followed the latency had not finished one batch after four minutes on busy cores.

**Cost.** The package takes about 80 s longer. Under about a quarter of a core it can still reach the 10 minutes of `go test`.
