# N31: after an unverified restore, a restart withdrew a later PUT

- **Found by:** a model tester, by reading. It was reproduced in virtual time.
- **Symptom:** a restored node had published without the authorities, and accepted a PUT that waited for a ticket. It restarted, the authorities reported the old withdrawal, and it withdrew the PUT.
  The suspected sequence of DELETE and PUT does not do this, because the DELETE clears `unverifiedSince`.
- **Cause:** only memory held that the request owes nothing to the restored state.
- **Fix:** the file has no `UnverifiedSince` while such a request, or an update of one, is pending.
- **Cost:** none.
- **Test:** `TestRequestAfterAnUnverifiedRestoreSurvivesARestart` fails without the fix.
