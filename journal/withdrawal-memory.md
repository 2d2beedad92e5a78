# The directory remembers withdrawals

A node that was restored from a backup, more than one longest lease after its withdrawal, was listed again in 3 of 3 cases.
The cohort had deleted the withdrawal by then, so the node could not tell a restore from a long shutdown. Only a third party can.

| Option | Why not |
|---|---|
| Cohorts keep withdrawals for weeks | Every handover would carry them, and they would take the capacity of live records. |
| A node resumes nothing whose record has gone | A machine that was off for 10 minutes would need its operator. |
| Each authority keeps a table of its own; a node needs 2f+1 "unchanged" | Needs no consensus, but a new or emptied authority cannot catch up, and must abstain for every older backup. |
| A fixed-size sketch, or buckets that report the time up to which they have forgotten | These never miss a withdrawal, and we nearly built one. But a flood then makes every answer "perhaps withdrawn": by our estimate 100 subnets flush two million entries within hours, and every honest provider that returns is kept out. That biases samples, which the original fault does not. |
| **The ledger keeps each released ticket until its key claims the topic again** | chosen |

The ledger already heard of withdrawals, as the release of a topic slot, and an authority that lost its disk catches up like for any other state.
Entries have no expiry. At 2^20 of them, the subnets or invitations with the most lose their oldest, so a flood evicts only itself.
Forgetting a withdrawal gains an attacker nothing.

## What else had to change

- The release was one attempt of 3 s after the receipt, and `withdraw --genesis` exited before it. It now starts together with the withdrawal,
  and the stored withdrawal stays until the authorities confirm it, across restarts.
- We first compared the release's time with the intent's. The ledger's time lags by up to a block, so "withdraw, advertise, restart" could drop a
  valid advertisement. A new ticket now clears the entry, and a release always ends before the next ticket request. Times matter only for an intent that was never saved.
- An audit found that an advertisement during a release kept the released ticket for up to five minutes, the interval between ticket requests.
  A node that stopped in that time, for more than one longest lease, dropped a saved registration. The request now follows the release at once.
  The mark of a released ticket was also never cleared, so such a node asked for a ticket every five minutes.

## Three more faults

Reading found them. Each has a test in `provider/restart_test.go` that failed before its fix.

| Fault | Rule | Rejected |
|---|---|---|
| An advertisement was saved with the ticket of a pending release. The node stopped after the release, and dropped the registration after a long shutdown. | A ticket whose release was requested serves only the withdrawal, and the mark is on disk before the request. A saved advertisement has therefore cleared the ledger's entry. It waits during an outage of the authorities, like any new topic. | Trusting a stored mark: a backup with that mark would ignore every later withdrawal. The provider's own time in the release: exact in any order, but it changes the released check-in and vote formats. |
| An authority answered from a ledger up to 30 s old, so with one liar it could hide a withdrawal. | The ledger, like the cohort's snapshot, must be dated after the restart. Its time never decreases, so it then holds every earlier release. This replaces the authority's own check, and delays a node whose record has gone by up to 9 s. | 2f+1 equal answers: only f+1 authorities confirm a release, and their honest one need not be among them. |
| A backup taken while a change was unsaved overwrote a later, live record, which it took for a renewal of the change's predecessor. | A later record always wins. The node moves the stored time forward when it renews the predecessor. A crash between the two loses only a change that was never confirmed. | Storing all unsaved predecessors: unbounded in an outage. |

## Left as it is

- Replaced content is not remembered: a provider can change its capacity every few seconds, and each change would be a vote.
  Once the replacement has expired and the cohort has deleted it, a restore starts a new registration with the backup's content.
  No promise covers that: the replacement was findable until it expired, and the replaced record stays dead. A test shows both.
- By reading: f+1 votes for a release that reach the ledger after the next ticket would release that one, until its renewal.
- A node whose record has gone waits for the authorities. In their outage it is like a new provider.
- A disk that is lost between the withdrawal and the authorities' return takes the only lasting trace with it.
