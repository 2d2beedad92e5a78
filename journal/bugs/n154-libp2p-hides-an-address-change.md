# N154: a failed libp2p call hid a change of address

- **Found by** a model tester. `Provide` failed on a full disk just after the host's address had changed. After the repair, lookups still returned only the old address.
- **Cause.** The router noted the addresses before the write, and so saw no difference later.
- **Fix.** It notes them only if the node has saved them or keeps trying to.
- **Cost.** None.
- **Test.** `TestRouter/FailedCallHidesNoChange` fails without the fix.
