# N32: a write that was reported as superseded was published

- **Found by:** a model tester, by reading. It was reproduced in virtual time.
- **Symptom:** a PUT timed out with 409 while a later PUT waited for a ticket. The authorities refused that ticket, and the node published the first PUT.
- **Cause:** any later pending request counted as a replacement.
- **Fix:** only a withdrawal or a signed request does, because neither can be refused. Otherwise the call ends as `not_saved`, and the node keeps trying.
- **Cost:** none.
- **Test:** `TestWriteIsNotReportedAsSupersededByOneThatCanBeRefused` failed before the fix.
