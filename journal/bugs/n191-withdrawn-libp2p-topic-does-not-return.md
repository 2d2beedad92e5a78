# N191: above its budget, a withdrawn libp2p topic does not return (open)

- **Found by** a developer from reading N189's cause, and shown in virtual time. The fix of N180 caused it; before, the topic kept a former address.
- **How it showed.** A full `BandwidthBudget`, a cohort that grew, and a longer address. The topic stayed absent after the first address had returned.
- **Cause.** `checkBandwidth` tolerates existing topics above the budget, but admits no added bit rate, so a withdrawal loses the topic's share.
- **Not attempted.** A fix must reserve the share of a suspended topic in the node. A larger budget avoids it.
- **A list shrinks too.** A model tester changed one of 8 addresses on such a node. The router's write of the first address freed the rest of the share, so only that address stayed.
  Skipping that write for a list of equal length would keep a former address behind a write that still waits for its ticket, so it was not done.
- **Tests.** `TestTopicAboveBudgetReturnsAfterLongerAddress` and `TestKnownIssueTopicAboveBudgetLosesAddressesAfterAChange`, expected to fail.
