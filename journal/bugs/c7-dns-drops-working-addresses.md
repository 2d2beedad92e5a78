# C7: the DNS dropped working addresses, or new ones were never found

- **Found by** a model tester: a DNS filter answered 0.0.0.0, a lookup took over 1 s, or the record of a `--bootstrap` name changed.
- **Cause.** A name's records replaced the known address, lookups ended with their caller's deadline, and `--bootstrap` resolved its name once.
- **Fix.** Records only add addresses, which a call tries 400 ms apart. Lookups run in the background for up to 15 s. A node resolves a bootstrap
  name again when it uses it, at most every 10 s, and ignores unspecified addresses. An authority's `--bootstrap` is still resolved once, at its start.
- **Failed attempt.** The address that answered last stayed first. A model tester showed that after one slow response, whoever had taken over a moved
  authority's previous address got all later calls. Now only a current record can be first.
- **Second failed attempt.** That made each wrong record cost 400 ms in every call. Five exceeded the timeout between authorities, and a silent one failed
  the probe of a consensus port. Now a call tries all records together, and all other addresses 400 ms later. Records that lost wait 2 s for their next
  turn, doubling up to 5 minutes. The probe and the dialer of consensus connections search the same way.
- **Cost.** With wrong records, at most 10 of 600 calls in 10 minutes take 400 ms longer. A first call goes to every record. A consensus connection to a
  named authority takes a second handshake. After a slow first response at a new address, the previous one gets the calls for 2 s.
- **Tests.** `TestCallsSucceedWhateverTheNameAnswers`, `TestCallsReturnToTheRecordAfterThePreviousAddressAnswered` and `TestPeerListFollowsItsNames` in
  `hostname`. The first replaces `TestCallsFollowTheName`, which expected failed calls. A tester found the replacement weaker, since it no longer checked
  that a failed call resolves the name again; it does now. Both testers' scripts pass.
  It expects one call in every step again, as at f1cdbf1. `TestWrongRecordsDelayFewCallsAndNoneByMoreThanTheFallbackDelay`,
  `TestRecordWhoseFirstResponseWasSlowIsTriedAgain` and `TestSilentRecordDoesNotHideTheConsensusPort` cover the rest.
