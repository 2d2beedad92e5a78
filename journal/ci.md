# CI: three phases on reserved cores

**Problem.** `.ci/run` took 2,723 s in nine serial stages, `go test ./...` took 35 minutes on two cores, and one test failed 15% of its runs.

All figures are single runs on a 32-core Xeon virtual machine that eight other workloads shared (load average 80 to 220, steal time under 1%).
Real-time steps had at most six cores of their own. CPU-bound steps ran at the lowest priority, so only their CPU times count.

## Where the time went

Each of the 1,271 default tests ran in a process of its own. They took about 2,150 CPU-seconds, of which the 65 slowest took 60%.

| Step | CPU s | Wall s | Cores in that run |
|---|---|---|---|
| builds, with a partly filled cache | 1,760 | | shared |
| `long`, 71 tests; seven of them, all new, take 1,400 s | 2,560 | | shared |
| `race-synctest`, 501 tests, the longest 106 s | 1,404 | 669 before | shared |
| `mutation`; `lint`; `models`; `large-cohorts` | 661; 541; 229; 203 | | shared |
| `unit` | 1,019 | 732 | 2 |
| `unit`; `integrations` | 1,072; 112 | 231; 264 | 6; 2 |
| the race detector in real time, now two steps | 596 | 389 | 4 |
| `devnet`, then `acceptance` | 479 | 114, then 308 | 5 |
| `upgrade` | 274 | 197 | 4 |
| `scenarios/faults-short` | 260 | 181 | 3 |
| `scenarios/withdrawal-wave`; `scenarios/no-cohort-growth` | 163; 395 | 169; 158 | 5; 6 |
| `checker-mutation`, three scenarios at a time | 526 | 332 | 6 |
| `connectivity`; `link-sharing`; `compare`; `pure-go` | 29; 14; 36; 46 | 59; 41; 39; 55 | 2 each |

**Limit on 32 cores.** The phase `cpu` has 5,600 CPU-seconds, so it needs 175 s, and the builds 55 s. The longest real-time test takes 308 s.
With `sleep` in place of each step, the real-time phase took about 500 s, and no two jobs shared a core.
Two long searches use under two cores for about 300 s, which bounds the phase `cpu`. A whole run on 32 idle cores took 1,020 s with a filled build cache: 57 s to build, 394 s for `cpu` and 569 s for `real-time`.

## The queue

| Option | Verdict |
|---|---|
| `xargs -P`, GNU parallel, make | All jobs have one size. Five slots of six cores leave `link-sharing` four idle cores, and are too small for `unit`. |
| Locks per core in bash | About a dozen lines, but no order and no backfilling. |
| CTest with `PROCESSOR_AFFINITY` | Not tried: as far as I know, builds with the system's libuv lack it. |
| **CTest with one resource per core** | Sizes, longest first and backfilling. `.ci/run-job` passes the reserved cores to `taskset`. |

- **One job per test** instead of 16 shards by name: a fixed shard could get several of the 15 tests that take over 20 s.
  Each process costs a second, which the race detector sleeps at its exit.
- **One phase** would pack better, but reserved cores still share memory bandwidth and the host's hyperthreads.
- **`unit` is a real-time step.** With 20 test processes on six cores, `TestWritesAreVisibleThroughSplitMergeAndEpochChanges` saw writes up to 33 s late. It now has six cores.
- **A tmpfs** removes the shared disk queue. CI therefore no longer exercises slow `fsync` calls by accident; `faultfs` still injects them.
- **`-count=1`.** A repeated run would otherwise pass from Go's cache.
- **`known-issues`** took 167 s and cannot fail, so it left the gate.

## Long tests

Moving 65 tests into tagged files would have separated them from their helpers, and conflicted with all work in progress.
`long.Require(t)` is one line, still compiles by default, and shows as a skip. The race detector keeps running these tests.
`go test ./...` then took 732 s on two cores with a filled build cache, at 70% utilization. A first run also compiles.
**Cost:** a plain `go test` no longer shows their failures. Within half an hour, changes of the read path broke six long tests unnoticed. Pass `-tags long` to `scripts/test-changed` before a commit.
The memory test took 266 s serially under load, and 117 s with its two measurements in two processes. Its limit still applies to their sum.

## Tests that failed

| Test | Cause | Result |
|---|---|---|
| `TestFirstCallWaitsForSlowNamesUntilItsDeadline` | A call stopped waiting for the DNS once any authority's name had resolved. | A call that cannot be relayed waits for its destination's name. 0 of 1,200 runs failed. |
| `TestTopicNamesSurviveURLEncoding`, once | Probably the backoff below. The failure itself did not recur. | It no longer panics, and passed 200 runs, 25 at a time on six cores. |
| `TestFailingLookupCostsAboutAsMuchAsSuccessfulOne`, always | It partitioned seekers by port, and they had moved to hosts of their own. | It partitions by host. |
| a checker mutant | Its text pattern no longer matched. | `TestCheckerMutantsCompile` finds that without a scenario. |
| `TestLyingServersCannotChangeSample/direct_sweep`, once | Two thirds of the servers lie. The retry budget then allows one call a second, and the lookup timed out. | Concurrent requests now share their overdue servers. See [hedges.md](hedges.md#a-sweep-that-ran-out-of-retries). |

**Backoff of check-ins.** All concurrent requests to an authority doubled one delay. With eight ticket requests, an outage of 1 s cost up to 14 s, and the API waits 25 s.
The delay now doubles once per round of retries, and the same case costs under 4 s.
My first fix shared the time of the retry, which sent 200 requests at once. With it, the memory test got no ticket from an overloaded authority for 90 s,
in one of two runs at the lowest priority. Each request now has its own jitter, and the test passed its one run since.

**A silent first name server.** My first guess was the race above, but a sample's calls can be relayed. On an IPv6-only host, with the second server's answers
delayed by up to 4.8 s, 210 of 210 samples of cdaa3aa succeeded. If that server loses its first query, the resolver asks the first one again, and the answer arrives just after 15 s.
That was the timeout, whereas `getent` waits for 20 s. With 15 s, 1 of 30 samples succeeded, and with 20 s all 30. The original failure left no log, so this is a cause, and perhaps not the only one.
**Cost:** with no working name server, such a command fails 5 s later, and a named authority starts 5 s later.

## A hang in virtual time

`TestSignalsFollowLookups/slow_disk` hung in one run of the gate. `Resolver.SaveCache` held a mutex while the slow disk slept, and a second caller waited for it. A goroutine that waits
for a mutex keeps a synctest bubble from advancing its time, so the sleep never ended. The lock is now a channel, and `TestConcurrentSavesFinishOnASlowDisk` forces that interleaving.

## Oversubscribed steps

Two runs of the whole gate failed in the same tests of `cli` and `httpapi`, whose members shed every pin request for a whole timeout. The first shared its cores with other work, and the second had 40 to 50% steal time.
`go test` runs one package per core, each with one thread per core, so 10 reserved cores carried 100 threads, and the newly parallel searches took their share. `unit` now gives each package two cores, and the steps under the
race detector run one test per core instead of 12.

`checker-mutation` missed the mutant that redraws after a timeout in both runs. On 10 cores its seekers got too few threads for 600 lookups/s, and the bias fell to 0.4 and 0.65 points. On 5 idle cores they were saturated too, and it was 1.0 to 1.6.
The step has all cores again, as it had before.
