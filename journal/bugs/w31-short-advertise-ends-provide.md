# W31: a short `Advertise` ended an earlier `Provide`

- **Found by** a model tester. After `Provide`, an `Advertise` of the same topic for 5 s withdrew the registration after 5 s.
- **Cause.** Each call replaced the topic's end time.
- **Fix.** The router keeps the latest end of all calls, and ends nothing while a call runs.
- **Cost.** A caller can no longer shorten a registration by a second call. `Withdraw` ends it.
- **Tests.** `TestRouter/LongerLifetimeRemains` in `libp2p`. `UnrepeatedAdvertisementEnds` relied on the replacement; it now lets a single call
  of 15 s run out. The tester's script passes.
