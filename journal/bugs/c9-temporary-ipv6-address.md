# C9: a node published a temporary IPv6 address

- **Found by** a model tester. Linux prefers a temporary source address, which expires while seats and records still name it.
- **Fix.** On Linux, the socket of a node that advertises or serves prefers a public source address. Seekers keep the temporary one.
- **Cost.** Such a node's stable address is visible. Other systems are unchanged.
- **Test.** `TestAdmittedPeerAvoidsTemporaryAddress` in `node`, in a network namespace.
