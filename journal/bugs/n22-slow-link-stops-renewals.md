# N22: a small clock step stopped the renewals of a provider with a slow link

Found by a model tester. With 650 ms each way, a step of 300 ms ended the measurement, and complete results lacked the provider once its lease ended.

**Cause.** A measurement needed a round trip under 1 s, but a provider counts as connected up to 1.5 s. An hour without a measurement, or a restart, had the same effect.

**Fix.** The clock also keeps a coarse measurement, from round trips up to 1.55 s. Only `clock.Coarse`, which dates the provider's records, accepts it.
Lookups and seats still need a precise one.

**Cost.** A timestamp request times out after 1.55 s instead of 1.2 s.

**Test.** `TestSlowLinkYieldsAMeasurementForRecordsButNotForLookups`. `clock-step-stops-renewals.mjs` fails before the fix, and passes.

## A seat's measurement ended abruptly

Found by a model's review of the fix of W5. Without authorities, a measurement ends after an hour, or after 250 ms of NTP's frequency correction.
The seat then refused writes for a moment, which counts as shedding. `ReadVerifiedTime` now renews it in the background from 55 minutes or 125 ms on.
`TestSeatsKeepAVerifiedTimeForHours` shows it.

## A lead that stays open

By reading, a measurement by members can be wrong by 600 ms on top of their own 750 ms, which exceeds 1 s. That needs fully asymmetric paths on both hops, and
authorities at their limit of 250 ms. A timestamp carries no error bound from which the asker could subtract. It was not reproduced.
