# N133: a saturated server refused descriptors while it served lookups

- **Found by** a model tester, from reading. In virtual time, with receipts filling the egress budget, 6 of 6 calls for a descriptor were refused.
- **Cause.** Lookups have a reserved tenth of the egress. The replication class, which ranks above them and carries headers, descriptors and the time, had none.
- **Fix.** That class has a tenth of its own, so a flood of lookups cannot use it up.
- **Cost.** On a saturated egress, lower classes can take a fifth from transfers and receipts, instead of a tenth.
- **What remains.** A host above its own share of a busy egress is served as background, whatever it asks for.
- **Test.** `TestReplicationKeepsItsShareOfASaturatedEgress`. It was not run on real processes.
