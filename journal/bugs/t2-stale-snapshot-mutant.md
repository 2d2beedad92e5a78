# T2: the mutant "stale snapshot is complete" survived at random

- **Found by** CI, on unreleased work. All refusals of that run were `incomplete`, so no stale snapshot reached the mutated check.
- **Cause.** The stall was a patch that followed the wall clock: 15 s of every 25 s, from before the registrations. We infer that it delayed the
  first records enough to keep the flag set. That phase was not reproduced.
- **Fix.** The scenario now kills 40% of the members for 15 s, 10 s after the measurement starts. The mutant, its control and the expected check are unchanged.
- **Failed attempt.** A `pause` applies only to whole processes.
- **Result.** Mutant and control passed 10 of 10 runs on three busy cores. The first had 542 violations.
- **Cost.** None: only a test changed.
