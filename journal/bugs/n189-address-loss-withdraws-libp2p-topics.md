# N189: 3 s without an address withdrew libp2p topics until the budget was raised

- **Found by** a model tester, in 2 of 2 runs. The fix of N180 caused it.
- **How it showed.** A full `BandwidthBudget`, and a cohort that grew from 4 seats to 7. After the same address had returned, 4 of 8 topics stayed absent.
- **Cause.** The placeholder `/p2p/ID` is longer than the address, so the budget refused it and the router withdrew. A node above its budget admits no topic again.
- **Fix.** The router does not withdraw while the host has no address.
- **Cost.** If the budget refuses the placeholder, the last addresses stay listed until the host has an address again.
- **Remains.** An address that is longer than the placeholder is refused when it returns, as in [N191](n191-withdrawn-libp2p-topic-does-not-return.md). A model tester saw 2 of 4 topics stay withdrawn.
- **Test.** `TestTopicAboveBudgetOutlastsAddressLoss`.
