# X5 and X7: documents contradicted each other

**Found by** a model's comparison of the documents. No behaviour changed, so there is no cost at run time.

| ID | Verdict |
|---|---|
| X5 | Corrected: authorities decide no lookup or renewal, but relay them for IPv6-only hosts. The genesis file names no other host that a newcomer could reach. |
| X7 | Corrected: the budget covers UDP, and escalations of topics that do not fit it can exceed it. Holding those back would leave a censored provider out of complete results. HTTP responses leave through the kernel's TCP, outside the node's queue. |
