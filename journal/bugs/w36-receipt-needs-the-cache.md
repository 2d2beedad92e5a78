# W36: a saved write failed with "its cohort is no longer cached"

**Found by** a model tester's history checker, as the directory returned from an outage. The API answered 500, and the record was listed.

**Cause.** The receipt document took its header and descriptor from the resolver's cache after the write, and a new header could evict both (see H14).

**Fix.** A registration holds the signed header and the cohort of each owner that it writes to, and its confirmation carries them.
`proof.NewReceipt` uses no cache and cannot fail.

**Test.** `TestReceiptOutlivesTheCachedHeaderOfItsCohort` builds and verifies a receipt after its header was evicted, the state in which
the former function returned its error. It cannot run against that function, whose signature differs.
`TestSavedWriteSucceedsAfterItsHeaderIsEvicted` and `TestConfirmationHasTheSignaturesOfAHeaderThatWasEvictedDuringTheCall` fail if the API or the registration reads the cache.

**Cost.** A registration keeps its owners' headers and descriptors in memory.
