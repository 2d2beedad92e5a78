# N10: an IPv6-only provider that restarted in an outage lost its registration

- **Found by** a model tester. With the authorities or their names down, the provider was absent from 70 of 70 complete results after its lease.
- **Cause.** Neither its member relays nor the authorities' IPv6 addresses were stored.
- **Fix.** Both are kept in `relays.json`, and a name that fails keeps its last address.
- **Failed attempt.** The stored members were used at once. A model tester showed that dead ones then outweighed the working authorities. They are now probed first.
- **Cost.** One small file in the data directory.
- **Test.** `TestRelaysOutlastFailingNamesAndARestart` in `relay`. Both scripts pass.
