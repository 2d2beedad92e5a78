# A3: a few subnets took all shared ticket units

- **Found by** a model's audit of the ledger.
- **Symptom.** After the keys of 27 subnets had taken the shared pool, 0 of 400 honest keys got a ticket for a new topic, and 100 of 100 attacker keys did.
- **Cause.** Every limit was per key, and a key costs only a puzzle.
- **Fix.** From protocol version 3, units are limited per subnet or invitation. [Sharing tickets](../ticket-shares.md) has the rules, the rejected options and the cost.
- **Tests.** `TestGreedySubnetsKeepNoProviderOutOfNewTopic` repeats the audit's case with 27 and 50 subnets: all 400 honest keys are granted in the next block.
  It and `TestOneSubnetCausesNoHeader` fail under the rules of version 2. There is no script with real processes.
