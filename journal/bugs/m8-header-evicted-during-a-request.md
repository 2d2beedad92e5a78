# M8, second cause: a header was evicted while a request needed it

**Found by** a model tester, in logs. Providers logged "no known header lists the descriptor" against honest members and authorities.

**Cause.** A client caches three headers. Newer ones in a response evicted the header whose descriptor was requested, or that the
request had declared as known, so the honest answer looked invalid.

**Fix.** A descriptor query keeps its header. A header also stays for 30 s after a request has used it, up to 32 of them, and a descriptor stays
for an epoch after its last use even if no cached header lists it.

That should also end two testers' lead that an import which needs several old headers evicts each with the next. It was not reproduced.

**Test.** `TestNewerHeadersDoNotInvalidateARequest`. This cause has no script.

**Cost.** Up to 32 more headers, and their descriptors, stay in memory.
