# Four faults of the clock's fallback

Found by a model tester who attacked the fixes of W5 to W7, H12 and H13.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| NTP stepped all members from 25 s slow to the true time, with authorities 250 ms away. The members confirmed a time that was 25 s fast, and complete results lacked a provider. The fix of W7 spread that time to seekers. | They answered with the stepped clock plus the old offset, and their answer canceled the authorities' query. | `Now` ignores a step that cancels the offset. Members replace a measurement only after the authorities have failed. A first one does not wait, but the authorities' reply overrules it. | `TestStepToTheTrueTimeDoesNotMoveTheCorrectedTime`, `TestDistantAuthoritiesOverruleMembers` |
| Without authorities, restarted providers could not measure while one cohort had lost its majority. | Every attempt asked the same cached cohort. | After a failure, every second attempt draws another cohort of the two latest headers. A first fix chose at random, and once left a provider without a time for 70 s. | `TestAnotherCohortIsAskedAfterAFailure`, `TestSecondMeasurementAvoidsTheCohortThatFailed` |
| Without authorities, a provider stayed 40 s behind after a pause of its virtual machine, and its lease lapsed. | It sees certificates only in the answers to its writes, and nothing showed them to the clock. | Such a certificate from the future starts a background measurement, at most every 30 s. Members can then advance the clock, but not set it back. | `TestPausedProviderMeasuresItsClockWithoutAuthorities` |
| Without authorities, two of five members stayed behind after a pause, and the cohort stalled. | Their only evidence was a certificate, which needed their votes. | A vote request from the future starts the same background measurement. | `TestPausedMembersMeasureTheirClocksWithoutAuthorities` |

**Cost.** A lying coordinator can make each member measure every 30 s. While the authorities are silent, a measurement after a step takes 1.55 s instead of about 0.5 s.

**Remains.** If most members are wrong and the authorities are over 350 ms away, a new node has the members' time until the authorities' reply arrives, within 1 s.

**Reproductions.** `members-outvote-authorities.mjs`, `dead-cohort-blocks-clock.mjs`, `paused-provider-stays-behind.mjs` and `paused-members-stay-behind.mjs`
fail before these fixes, and pass.
