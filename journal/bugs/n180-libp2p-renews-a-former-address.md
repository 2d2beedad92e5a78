# N180: the libp2p adapter renewed a former address after a refused write

Found by a model tester, after N154. Complete lookups returned only the host's former address.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| fsync failed slowly while the address changed, and the application repeated `Advertise`. | The router noted the addresses of its pending write. The call joined that write, and the node then refused it. | The router keeps no copy, and compares with the node's latest advertisement. | `TestRevertedAddressChangeIsRepeated` |
| With a full `BandwidthBudget`, 8 of 8 records kept the former address. | The router repeated the same longer list. | It tries shorter lists, then the addresses that remain valid. If none fits, it withdraws until one does. | `TestFullBudgetKeepsNoFormerAddress` |
| From a developer's reading, shown in virtual time: the list outgrew its ticket while the authorities were down. | The node renews the previous write until it has the ticket. | The router writes the first address before a list of over 144 bytes. | `TestAddressesBeyondTheTicketKeepNoFormerAddress` |

**Rejected.** Withdrawing after `ErrNotStored` too: a full disk and the loss of one of several addresses would remove a reachable provider. The router retries every second instead.

**Cost.** With a full budget, a topic can have fewer addresses or be absent, and the application's own `Advertise` still returns `ErrTopicLimit`.
A change that removes an address from such a list takes two writes.

**Remaining.** The former address stays while the disk refuses the write, as `ErrNotStored` documents.
