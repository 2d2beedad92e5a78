# One liar could make a restored authority vote twice

**Found by** a model's review, from reading the fix of [N61](n61-last-vote-blocks-a-restore.md).

**Symptom.** Of four authorities, one had lost `chain/`, one lagged, one hid its later blocks, and the fourth was unreachable. The first discarded `last-vote.json`.
In the test, the three then decided heights up to 8 again, while the fourth held another chain of 9 blocks.

**Cause.** A quorum of low heights counted as a loss. It shows nothing: the restored authority's own height is in it, a lagging one is honest, and a liar completes it.

**Fix.** The votes are discarded in two cases only.

| Case | Why it is safe |
|---|---|
| *Every* current authority is connected and at least two heights below the vote, and not ahead of this authority | A quorum precommitted the block before the vote. Honest authorities report their true heights, so they have lost it, and none has it or is locked on it. |
| The operator runs `authority discard-votes` | `authority status` names the command under the former condition. The operators can ask each other, which the protocol cannot. |

**Two mistakes in the first version,** which a model's review found:

- It also discarded the votes with an abandoned chain. But `last-vote.json` is outside `chain/`. After a restore from a backup that precedes a restart of the directory, the
  votes belong to the chain that the quorum continues (`TestAbandonedChainDoesNotDiscardTheVotesOfTheCurrentOne`). The first rule covers a longer abandoned chain, 10 s later.
- It ignored blocks below the lost ones. Three authorities with empty chains decided height 1 again, while the fourth held a backup whose first blocks were pruned
  (`TestVotesAreKeptWhileAnotherAuthorityHoldsMoreBlocks`).

**Rejected.**

- All authorities below the vote, by one height or more. That would keep [N111](n111-last-block-is-lost.md) automatic, but an intact authority that is locked on the last block reports that same height.
- A signed vote above each peer's own height, as proof of its loss. A liar has such a vote too, and a peer's proof disappears when it discards its votes. It also needs a new channel.

**Cost.** Two recoveries now need a command: a quorum loses its chains while another authority stays down or holds blocks that they cannot fetch, and all lose exactly the last block.
A sole authority needs none. By CometBFT's source, a power loss needs none either: it syncs its write-ahead log, with the proposed block, before each signature.

**Tests.** `TestClaimedHeightsDoNotMakeARestoredAuthorityVoteTwice` shows the fork without the fix. `TestQuorumWithoutItsChainsContinuesOnTheOperatorsCommand` covers the command.
`TestAuthoritiesContinueAfterTheLossOfTheLastBlock` now runs it too.
