# A3: a few subnets took all shared ticket units

- **Found by** a model's audit of the ledger.
- **Symptom.** After the keys of 27 subnets had taken the shared pool, 0 of 400 honest keys got a ticket for a new topic, and 100 of 100 attacker keys did.
- **Cause.** Every limit was per key, and a key costs only a puzzle.
- **Fix.** From protocol version 3, units are limited per subnet or invitation. [Sharing tickets](../ticket-shares.md) has the rules, the rejected options and the cost.
- **Tests.** `TestGreedySubnetsKeepNoProviderOutOfNewTopic` repeats the audit's case with 27 and 50 subnets: all 400 honest keys are granted in the next block.
  It and `TestOneSubnetCausesNoHeader` fail under the rules of version 2. There is no script with real processes.
- **A fault of the first fix**, found by a model tester. One host could take its subnet's whole limit, and another host of that /24 then saved 4 of 8 topics. Once other
  subnets had lowered the limit, it would have saved none. Hosts with at most 256 units now also share a budget of 512 that larger hosts do not count against, and each may take a
  quarter of what the others leave. A slot records its host in the last byte of its origin, so moving keys away frees nothing. `TestOneHostKeepsNoOtherHostOfItsSubnetOut` fails
  without that, and `one-host-exhausts-subnet-units.mjs` passes (1 run). A budget of 1,024 let one subnet cause a further cohort. The limit for keys' first units grew by the 512.
  Nodes behind one address still share the subnet's limit.
