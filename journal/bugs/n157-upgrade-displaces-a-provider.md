# N157: the upgrade from version 1 gave a provider's admission to another key

- **Found by** a model tester. Two nodes shared an invitation for one key. After the upgrade the refused one checked in first, and the provider left the results with its old ticket.
- **Cause.** The new chain starts without members, because the authorities' old ledgers can differ.
- **Fix.** Each authority keeps its old members in `migration-v1`, and does not vote for a new key that would displace one. That lasts until the old admission would have expired.
  No rule of the ledger changes, so it also works under protocol version 2.
- **Cost.** About 50 bytes per key in that file. It does not help where f1cdbf1 has migrated the chain.
- **Tests.** `TestKeysOfVersion1KeepTheirShareOfACap` fails if reserved keys are not counted, and `TestVersion1ChainYieldsItsSignedHeaders` checks the file.
