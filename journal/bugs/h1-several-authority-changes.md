# H1: several changes of the authorities in one command halted the directory

- **Found by** a model tester.
- **Symptom.** `authority add` with three stopped candidates, or `remove` of two while another was down, applied two changes. No block followed.
- **Cause.** An authority probes the set that results from one proposal, and caches that review. After the first change it signed the other proposals
  against the new set, with the old reviews.
- **Fix.** A review records the length of the replacement chain, and yields a vote only at that length. A vote signs that position too, and a block applies
  at most one change. So every change has a quorum of probes of exactly its result. This is no replicated rule, and also protects version 2.
- **Cost.** Each further change waits for a new review, a quarter of a second or more.
- **Test.** `TestChangeOfAuthoritiesOutdatesReviewsOfFurtherChanges` fails without the fix.
- **Reproduction.** `batch-add-halts-directory.mjs` and `batch-remove-halts-directory.mjs` are recorded as failing at f1cdbf1, and pass (1 run each).
