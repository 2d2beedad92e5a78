# Review of headers in sections

## Problem

Proofs and differences ([header-sections.md](header-sections.md)) replaced whole headers on every path. This review compared them with the third release, as a lying server,
as superseded authorities and as a user of the older programs. Each fault has a test that failed before its fix.

## Faults

| Effect | Cause | Fix | Test |
|---|---|---|---|
| Wrong answer: a seeker that knew the current authorities used seat keys that superseded ones had forged | It merged the forged entry into a genuine proof of the same authorities. Their successors linked to that proof, which kept it | The first proof of later authorities evicts every earlier proof | `TestLinkDoesNotVouchForMergedEntries` |
| Wrong answer: a forged layout assigned a topic to another genuine cohort, whose certificate proves it empty | The whole header that admitted the forgery was evicted by the same insertion. The forgery was then the newest view with that cohort's entry | The latest header must be whole too | `TestSupersededLayoutDoesNotOutlastTheWholeHeader` |
| Panic in the HTTP relay of a node that only looks up | For an unknown destination it read the latest whole header, which is nil while it has only a proof of an announced one | It downloads that header | `TestRelayWithoutTheWholeAnnouncedHeaderForwardsToItsMembers` |
| Relayed seekers lost the replicas of split topics, and fell back on members | A relay forwarded only to descriptors' hosts and passed on no list page, but those replicas now come from the whole roster | It also fetches the lists of the request's topic, first pages first. All lists would exceed its cache | `TestRelayForwardsToTheHostsOfReplicaLists` |
| A peer with generation 2 could not fetch generation 1, and blamed every server | A difference to a header without a link took its base's decisions for the link. One `authority set` before the second header sufficed | No link, no decisions | `TestDifferenceRebuildsEveryHeaderFromEveryOther` |
| An unsigned announcement of 167 bytes cost 7 ms | It named 2,048 stripe sets without sending them, and the receiver hashed each | Each added element needs a section: 1 µs | `TestDifferenceCannotAddElementsWithoutSections` |
| An honest server was banned for "proof lacks its header" | The seeker had skipped the header: a concurrent watch had replaced the view with the omitted sections, or the server had missed a change of the authorities | A response with a header is unverifiable, not invalid. A liar gains what withholding gives it | `TestServerIsBlamedOnlyIfItOmitsTheHeaderOfItsSnapshot` |
| An honest peer was banned for a false descriptor (also in the third release) | `SearchDescriptor` blamed the first peer of a chain of referrals for the response of the last | The sender is blamed | `TestFalseDescriptorBlamesItsSenderAndNotTheReferrer` |
| A first watch fetched the whole header | Its first proof named no topic | It locates the topic. The median first poll of 80 in five regions fell from 680 to 410 ms of virtual time | `TestFirstPollNeedsNoWholeHeader` |

A forged difference still costs 0.2, 0.3 or 0.8 ms at 16, 72 or 256 cohorts, against the 0.5 ms that `announce` is billed. The timings are single runs of 100 calls on a busy machine.

## "No known header lists the descriptor"

A large run logged this against a peer. Outside `SearchDescriptor` no honest peer causes it: a server sends a descriptor only for a requested digest, and the query keeps that entry.
My first guess was the liar `garbage`, which flips a bit of a requested descriptor; that error now names the requested digest. But the runner's observer only polls headers.
The source is `misroute`, which adds a forged descriptor to two thirds of its `resolve` responses, requested or not. The accusation was correct.

`quick.json` with epochs of 20 s and 50 s of load, one run each: without liars, no process logged an invalid response. With 8 lying servers there were 64, against 7 addresses,
and 10 had this text. The logs do not map addresses to liars.

## Earlier releases

| Option | Fault |
|---|---|
| Keep the activating header in memory | Lost with each restart, and never held by a peer that joined later |
| Recognize the release by the genesis version and the missing query, and answer with an error | `sample` and `list` show the text. The released `doctor` then says that no authority answers, and skips its version check |
| **Both, and the authorities store the header** | none found. A lookup gets the error once the header has expired, because it would report only the expiry |

With the released programs after an activation, by hand: a node's `status` and `doctor` ask for the upgrade, and its lookups are refused. Its registrations lapse, and a one-shot `advertise` waits without
naming the cause. `watch` reported a malformed checkpoint, so `poll` is now refused like `pin`. `verify` calls a new proof malformed. The released command still works through a current node's API.

The activation counts no seekers, because they never check in. `TestActivationWaitsForTheNodesAndOutlastsItsHeader` shows that upgraded authorities and all nodes but one activate nothing.

## Tried without result

- The digest: every field is in a section or the remainder, a key binds kind and index, and the lengths of the lists are implied by the trie. Only the signatures of authority changes vary, and each receiver verifies them.
- A proof without a required section is rejected, and a missing cohort or stripe set reads as unknown. Expiry, the end of every cohort, barriers and links are in the core.
- Differences between all pairs of seven headers, with barriers, shrinking lists and extra extensions. Bases stop at a barrier, and a client of another history fails the fingerprint and gets whole headers.
- Every caller of `pin`, `poll` and `resolve` sends the query; only `SearchDescriptor` did not, harmlessly. Relays pass the padding on, and health probes and the libp2p adapter use the seeker.
  `readnet` has an earlier genesis than its headers, so all its tests now run as on an upgraded network.
- Only `ModeSeek` takes proofs. It has no admission, UDP relay or seat, and a data directory that changes its mode drops them.

## Open

- A seeker with only proofs of the current authorities rejects a header of earlier ones beyond a link. It gets no partial sample from a cohort that ended before that change.
- A relay downloads a topic's whole lists, once per draw, for a destination that is in none. That load on the authorities was not measured at full size.
- A whole header's layout is not validated. Superseded authorities can crash a client that has seen no later ones, as in the third release.
