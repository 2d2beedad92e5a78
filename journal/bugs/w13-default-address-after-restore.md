# A restore confused the default address with an explicit one

- **Found by:** a model tester.
- **Symptom:** An explicit UDP address was replaced with the node's own, or the default one became fixed.
- **Cause:** The record does not say which it is, and the provider guessed from the backup.
- **Fix:** The issue time of a record with one IP or UDP address is odd for the default address and even otherwise, which changes no format. The stored default address is recognized in any record, because earlier releases marked none.
- **Rejected:** comparing addresses alone. Behind a NAT the port can differ in each run, so an outdated default address would become fixed.
- **Test:** `TestRestoreTellsDefaultAddressFromExplicitOne` in `internal/node/write/provider`, which failed before the fix.
- **Reproduction:** both scripts failed at f1cdbf1, and pass.
- **Cost:** An issue time can move by 1 ms.
