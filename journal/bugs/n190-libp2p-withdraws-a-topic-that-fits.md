# N190: the libp2p router withdraws a topic although all fit with one address each (open)

- **Found by** a model tester, in 2 of 2 runs. The fix of N180 caused it; before, such topics kept a former address, which is a wrong answer.
- **How it showed.** A full `BandwidthBudget`, and a move to 8 longer addresses. The topics then had 1, 8, 1, 1, 7, 0, 2 and 1 addresses.
- **Cause.** Each topic takes the longest prefix that fits, and none is shortened for a suspended one.
- **Not attempted.** A fix must divide the budget among all topics, and among the application's own calls. A larger budget avoids it.
- **Test.** `TestEachTopicGetsOneAddressBeforeAnyGetsMore`, expected to fail.
