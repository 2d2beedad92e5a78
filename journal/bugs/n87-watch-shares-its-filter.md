# N87: a Go watch followed later changes of its caller's slice

**Found by** a model tester. Reusing `RequiredTags` removed matching providers. On a closed node, `WaitForProviders` and `Replicate` also matched no exported error.

**Cause.** The filter's slices were not copied, and the seeker has its own closed error.

**Fix.** Every lookup copies them, and both calls return `ErrClosed`.

**Cost.** Two small copies per filtered lookup.

**Test.** `TestSplitTopic/ReusedFilter` and `TestUnreachableNetworkRefusesAndCloseEndsCalls` fail without the fix. `watch-shares-filter-slice.mjs` failed for the tester, and passes.
