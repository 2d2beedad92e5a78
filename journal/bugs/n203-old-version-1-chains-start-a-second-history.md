# N203: an upgrade from old chains of version 1 started a second history

- **Found by** a model tester. All authorities started the new release on a `chain/` of version 1 that was 240 s old. They issued generations 2 to 15 again, which the nodes refused. Lookups were refused for 284 s, and `status` showed no problem.
- **Cause.** The ledger ignored every reported header of version 1, so it had to reach the nodes' generation by ordinary rotations.
- **Fix.** After the import, such a header causes a restart if the import did not reach its generation. One that precedes all retained headers still shows nothing.
- **Failed attempt.** The first version also counted the empty header with which authorities probe each other, so no change of the authorities applied before the first header.
- **Cost.** The restart's outage, which no longer grows with the backup's age: 115 s in the same case.
- **Test.** `TestLedgerRestartsOnlyForAVersion1HeaderThatItDidNotImport` fails without the fix.
