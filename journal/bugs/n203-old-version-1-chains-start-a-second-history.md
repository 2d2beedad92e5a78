# N203: an upgrade from old chains of version 1 started a second history

- **Found by** a model tester. All authorities started the new release on a `chain/` of version 1 that was 240 s old. They issued generations 2 to 15 again, which the nodes refused. Lookups were refused for 284 s, and `status` showed no problem.
- **Cause.** The ledger ignored every reported header of version 1, so it had to reach the nodes' generation by ordinary rotations.
- **Fix.** After the import, such a header causes a restart if the import did not reach its generation. One that precedes all retained headers still shows nothing.
- **Failed attempt.** The first version also counted the empty header with which authorities probe each other, so no change of the authorities applied before the first header.
- **Cost.** The restart's outage, which lasts until the reported header has expired, plus one longest lease: 115 s in the same case, which has short lifetimes, and over an hour by default.
  That is longer than before if the chains are recent. With three chains that were a minute old, a model tester saw lookups refused for all 380 s of a run, instead of 73 s. The fix stays because
  the former outage grew with the backup's age.
- **Remains.** With three empty chains and the fourth authority absent, no restart is planned. The authorities wait as long, and then issue the second history: 195 s instead of 73 s with short lifetimes. This has no test.
- **Test.** `TestLedgerRestartsOnlyForAVersion1HeaderThatItDidNotImport` fails without the fix.
