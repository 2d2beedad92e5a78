# X4 and X8 to X15: documents contradicted each other

**Found by** a model's comparison of the documents. No behaviour changed, so there is no cost at run time.

| ID | Verdict |
|---|---|
| X4 | Corrected: the guarantee names bans as a third end of a registration. A ban exists to remove saved records. |
| X8 | Corrected: in a large network, one cohort's outage can take several probes to show. Asking every cohort every 5 s would make each node's cost grow with the network. |
| X9 | Corrected: a seeker's first lookup downloads one descriptor, whose keys it needs to verify anything. |
| X10 | The stronger statement holds: CI tests the build without cgo. The page on operations now agrees. |
| X11 | Both hold since M5: a token lasts 20 s after a sample of up to 5 s, and the lookup ends 25 s after its start. |
| X12 | Corrected: `WaitReady` also returns without admission if the authorities are unreachable. Otherwise a node could not start during their outage. |
| X13 | Fixed: the OpenAPI file lacked `tag_evidence`, and seven fields of a verification. `TestResponsesMatchTheOpenAPIFile` now rejects any undocumented field, and failed without them. |
| X14 | Corrected for the second release. [A2](a2-backup-undoes-withdrawal.md) has the fix. |
| X15 | Corrected: the rejected repetition is an authority's `--address`. |
