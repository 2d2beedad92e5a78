# N144: two tests passed without their fix

**Found by** a developer, who reverted the core of about 35 fixes, one at a time. The other tests failed as they should.

| Test | Passed although | Now also requires |
|---|---|---|
| `TestNetworkRecoversAfterAllAuthoritiesAreRestored` (W3) | the authorities ignored the lost history; their second one overtook it after 105 s | a header that skips generations |
| `TestLaterDecisionOfEitherHistoryPrevails` (N6) | the restored ledger always kept its own decision | that a later unban of the lost history applies |

W36's test cannot be run against its former code. C1, and the browser tests of C2 and C3, were not checked.
