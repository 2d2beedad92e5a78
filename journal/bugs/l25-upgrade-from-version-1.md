# Row 25: limits of the upgrade from version 1

**Found by** an earlier audit. None of these gives a wrong answer: lookups are refused or partial, or an authority does not start.

| Situation | Verdict |
|---|---|
| Under two thirds of a cohort return | **Impossible.** Fewer logs need not include an honest holder of every receipt, so a seal of them could omit saved records. The cohort counts as lost, and running providers register again. |
| They return on other addresses | **Impossible without a new feature.** A version 1 descriptor names its members by address, and the new ledger starts without members, so nothing maps a seat to its new address. |
| A lying authority's non-canonical batch stops the replay | **Open**, reproduced by `TestKnownIssueNonCanonicalBatchIsNotReplayed`. The replay skips a batch that version 1 applied, so the state hashes differ. Exact replay needs a frozen copy of the old decoder and of each type with its limit on list expansion; with only a laxer decoder, a liar uses a batch that version 1 rejected instead. The old chain stays untouched. It replays once the old release has run without the liar until the next snapshot. |
| A stop within seconds of replacing an authority | **Impossible without a new feature**, by reading. The replacements fix the new chain's validators, so authorities that differ in them have no consensus in which to settle it. The operators can copy the newest old `chain/` to all before the upgrade. |
