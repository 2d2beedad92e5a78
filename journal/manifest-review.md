# Review of checkpoint/3, aggregated reports and settled gaps

This covers [compact-reports.md](compact-reports.md), [settled-gaps.md](settled-gaps.md), the cofactorless kernel, and the last fixes of [congestion.md](congestion.md).
It found [one wrong answer](#receipts-of-a-running-predecessor), and no fork or crash of the product. Active liars could make large topics stale, because all earlier measurements had silent ones.

## Findings

| Finding | Fix | Test |
|---|---|---|
| A valid proposal can be six times as long as an honest one: whole, uncompressed reports. Each relay sent 21 copies, for each lying coordinator and slot, in the class of the rounds. | An allowance of bytes per coordinator, for verifying and relaying | `TestMemberVerifiesOnlyTheAllowanceOfEachCoordinator` |
| A certificate that is shown only to the coordinators silences every backup. Only rank 1 forwarded it, only in its turn, and not during an open turn of its own. | Ranks 1 to 4 forward it at once | `TestMembersGetACertificateThatFourCoordinatorsWithhold` |
| A lying reporter can add or remove its own signature for each shard. An honest proposal then repeated the certificate per shard, with paths. | One certificate stands for all that yield the same entries | `TestProposalLengthIsIndependentOfEachReportsSigners` |
| A Merkle proof could list the whole tree: 7,187 bytes instead of 37 for 201 leaves. Coordinators keep the first valid report, and propose its path. | A branch without an opened leaf, and an overlong weight, are invalid | `TestPaddedProofIsInvalid` |
| `VerifyAggregate` negated a signature by its sign bit, which the curve of the simulation sweeps lacks, so sweeps panicked. The mutant of the reports' verification missed the aggregate. | `G1.Negate`, and a mutant for each path | `TestRemovingAnyRuleFailsCheck` |

## Staleness with active liars

`liar_test.go` adds strategies to the model of compact-reports.md, which has 10% of its uplinks at 2 Mbit/s. Each figure is the stale time of one run of 1,040 slots at 256 shards. The aim is 0.01%.
A run has five root cohorts, and any change of the code draws other ones. So runs differ mostly by their number of lying coordinators, and equal seeds are no pairs.

```sh
MANIFEST_LIAR_STRATEGY=pad MANIFEST_RUN_COUNT=1 MANIFEST_FIRST_SEED=510 go test -tags long -v -run RarelyStale ./internal/protocol/cohort/manifest
```

| Lying coordinators | Before | Four forwarders, each in its turn | And the allowance | And forwarding at once |
|---|---|---|---|---|
| `withhold`: show their certificates only to coordinators | 0.26, 0.14, 0.012% | 0 | | 0, 0 |
| `preempt`: do so in every slot | 0, 0.88% | 0 | | |
| `alternate`: also abandon every other proposal | 0.28, 0, 0.11% | 0.21% | 0, 0.004, 0.008, 0% | 0 in six runs |
| `pad`: send the longest proposal in every slot | 7.0, 0.81, 14.5% | | 0 | 0.032, 0, 0, 0.017% |
| `silent` | 0 | | | 0 in four runs |

We first blamed the ratings for `alternate`. A trace showed that honest forwarders had dropped their plans, because their own turns of the previous slot were open.

A budget for each relay's own copies was rejected on paper: a relay serves a coordinator too rarely, so its burst would admit the whole attack for the first ten slots of each root cohort.
Every member sees nearly every relayed proposal, so counting those has little variance. It also bounds the pairings. The three further forwarders each send about 36 kB per slot.

## Receipts of a running predecessor

A provider starts its escalation to a predecessor up to 5 s before that to the active cohort, and the predecessor's receipt ended the write. If the predecessor never learned of its replacement,
and the successor's coordinators censored, the successor's members never held the record. After 11 minutes, samples of that shard were bounded although it lacked the provider.
`TestCensoringSuccessorIsFlaggedDespiteReceiptsOfItsPredecessor` reproduces it with the members' pools: with a lease of 300 s, all 60 checkpoints after the first minute were unflagged, and now none is.
With 30 s, both escalations start together, and one was.

| Option | Verdict |
|---|---|
| Ignore the receipts of every predecessor | A provider that reaches only the predecessor gets no confirmation of a saved record. In an ordinary handover, a receipt in flight is lost. |
| Confirm, but leave the renewal due | The provider escalates to the predecessor every 12 s instead of once per lease. |
| **Confirm, and continue the write to the active owner** | Chosen. It applies only to a checkpoint from after a successor's activation, which an informed cohort does not certify as a receipt. |

The comparison includes the earliest later owner: otherwise a liar could hold back a receipt until the second handover. The provisional receipts of a replaced cohort deferred the escalation to the active owner in the same way, and no longer do.
A provider that learns of the successor between two writes reaches it only with its next renewal. No test runs this case with real seats.

## Not fixed

- `pad` still misses the aim in two of four runs: one long proposal occupies a 2 Mbit/s relay for seconds. Refusing whole reports that could be aggregated would halve the longest one.
- Root cohorts of version 3 have neither the allowance nor the further forwarders.
- Not modeled: a liar that shows its proposal to only a quorum, and lying shard coordinators that certify several leaf roots per slot.

## Tried without result

| Subject | Attempt | Why it fails |
|---|---|---|
| checkpoint/3 | One signature for two states; an absence under the leaf root or a zero root | Each field is in one domain-separated digest. A root shard uses only the index root, and an aggregate refuses it. `FuzzAggregate`: 638,000 inputs |
| Omitted rest | Locks, seals, imports, restores, fetched batches, receipts | A member verifies every certificate behind `isStateOf`. A receipt's validity depends on no field of the rest |
| Format and version | A checkpoint in the other version's format | Its digest differs, and every quorum has an honest signer |
| `VerifyAggregate` | Cached claims, subtraction, repeated signers, keys that cancel | Only single verification stores a signature. A skipped aggregate proves only claims that are true. Both curves refuse the identity as a key |
| Settled gaps | An earlier flag; a late seal of a cohort that never served | The flag treats waiting providers as it does without a gap |
| Cofactorless kernel | 142,514 cases with torsion, edge encodings and unreduced scalars, in mixed lanes; 51,749 fuzz inputs | It agreed with the library on all. `crypto/ed25519` accepted each of the 32,294 valid cases |
| Backlog | The stored refusal of a sample, stale deadlines, prolonged refusals, restarts; 4,000 seeds of `TestCensorshipSearchWithBacklogs` | Every refusal goes through `refuseEscalations`. The weak point that members decide separately remains |

**Ten of a gap's 11 minutes are needed.** A provider does not watch its listing. With the longest lease it escalates after about 540 s, and members flag it 47 s later.
The last minute is slack. To settle much earlier, providers would have to write again after a handover without a seal.

## The tests

The fast tests of these changes passed 200 repetitions. Of 36 mutants of the reviewed code, 26 failed a test that we ran against them. Five survivors would have given wrong answers or split a cohort, and now have tests:
a digest without the settled state, an unsplit topic in an aggregate, an unsplit topic under the leaf root, a deleted shard in the leaf index, and a known last claim that vouches for the others.
Two more admit only true claims: the aggregate's subgroup check and its zero index digest. Three are timing rules that no fast test covers: the same-slot condition of an adequate certificate, a coordinator's own rating, and proposals of earlier slots.
