# N144: two tests passed without their fix

**Found by** a developer, who reverted the core of about 35 fixes, one at a time. The other tests failed as they should.

| Test | Passed although | Now also requires |
|---|---|---|
| `TestNetworkRecoversAfterAllAuthoritiesAreRestored` (W3) | the authorities ignored the lost history; their second one overtook it after 105 s | a header that skips generations |
| `TestLaterDecisionOfEitherHistoryPrevails` (N6) | the restored ledger always kept its own decision | that a later unban of the lost history applies |

A developer later ran 23 mutants of further fixes. Four survived, and each now fails a new test.

| Fix | Mutants | Survived | New test |
|---|---|---|---|
| W36 | 3 | signatures that are read from the cache when the receipt arrives | `TestConfirmationHasTheSignaturesOfAHeaderThatWasEvictedDuringTheCall` |
| | | an API that needs the cached header, as before the fix | `TestSavedWriteSucceedsAfterItsHeaderIsEvicted` |
| C2 | 4 | no tile turns stale; the badge ignores the tiles | "marks an old certificate as stale, and the node as degraded" |
| C1 | 2 | none | |
| C3 | 3 | none | |
| C7 | 9 | none | |
| N150, the listen address | 2 | none | |
