# Row 13: an IPv6-only provider's relays lie or are exhausted

Found by an earlier audit. The provider's lease lapses, and snapshots are complete without it.

| Situation | Verdict |
|---|---|
| Lookups, or four hosts, use up a relay's budget | fixed |
| Over 32 hosts per relay send frames that look like writes | open: `TestKnownIssueManyHostsExhaustTheWriteReserve`. A write is a public record that anyone can replay, so the relay can only bill hosts. |
| All of its relays lie | impossible without a new assumption. Members sign their acknowledgements, so a relay can only withhold. No member then receives anything that differs from a provider that is switched off. |
| Relays with 160 seats | not measured |

**Cause.** Reads and writes shared one budget, of which each host could take a quarter.

**Fix.** A write that exceeds it draws on a reserve of equal size, of which a host gets a 32nd.

**Cost.** Under such load, relaying over UDP can take half of a node's bandwidth budget instead of a quarter.

**Test.** `TestHostsThatExhaustTheBudgetDoNotStarveWrites`: 24 hosts caused 60 of 60 writes to be refused without the fix, and none with it. No script shows the bug on processes.
