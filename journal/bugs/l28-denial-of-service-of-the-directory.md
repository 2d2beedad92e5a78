# Row 28: denial of service of the directory

**Found by** an earlier audit.

| Situation | Verdict |
|---|---|
| 1,048,576 keys fill the ledger | **Fixed for invited keys.** From version 3 on, the last 65,536 entries are theirs. `TestUninvitedKeysLeaveRoomForInvitedOnes` replaces the expected failure. **Cost:** uninvited keys are refused from 983,040 on. |
| The same flood keeps uninvited keys out | **Impossible without a new assumption.** It takes 3,840 subnets that each stay within their cap, so nothing distinguishes them from volunteers. Evicting keys would void tickets in use. `TestKnownIssueFullLedgerAdmitsNoUninvitedKey` |
| 131,072 claims clear an authority's open votes | **Not reproducible as a denial.** `TestUnsecondedClaimsDoNotBlockAdmission` admits a key while every table is full. A batch has 2,048 claims, so a table is cleared at most once in 64 blocks, and a discarded vote is repeated after 3 s. |
| A lying authority adds 1.25 MiB to each block | **Impossible without a new assumption.** An honest authority's batch is as large during a flood, and the others cannot verify the source addresses that it states. Disk use is bounded by pruning, and the operators can replace the authority. `TestKnownIssueLyingAuthorityEnlargesBlocks` |
