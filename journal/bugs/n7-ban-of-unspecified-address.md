# N7: a ban of 0.0.0.0/8 removed invited providers

- **Found by** a model tester of governance.
- **Symptom.** An invited provider without a seat lost its record.
- **Cause.** The ledger records such keys at 0.0.0.0, and matched that placeholder against the banned subnets.
- **Fix.** From protocol version 3, the placeholder is in no subnet. In version 2, an authority withholds its vote for such a ban.
- **Tests.** `TestSubnetBanSparesKeysWithoutAnAddress` fails without the fix.
- **Reproduction.** `bogon-ban-removes-invited-providers.mjs` is recorded as failing at f1cdbf1, and passes (1 run).
- **Cost.** Under protocol version 2, such a ban waits for version 3.
