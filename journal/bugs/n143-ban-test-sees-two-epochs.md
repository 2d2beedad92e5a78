# N143: the devnet's ban test saw two epochs

**Found by** a test run under load: epoch 3 instead of 2.

**Cause.** `authority ban` writes one file per ID, and the authority reads them every 250 ms. If the deciding authority reads only some, the
bans apply in two steps, each with its own epoch. A scheduled rotation just before the ban would also have counted.

**Fix.** The test pauses each authority during its command, and counts from the last header without bans. It still requires exactly one epoch and no banned member.
The product is unchanged: the cost is one more draw, and the IDs of one command are not promised to apply together.

**Test.** `TestDevnet`. On a devnet of 20 peers with each sync of the command delayed by 250 ms, it saw two epochs without the pause, and passed with it (one run each).
