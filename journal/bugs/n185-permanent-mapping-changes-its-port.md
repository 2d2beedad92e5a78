# N185: one fault changed the port on a router that grants only permanent mappings

- **Found by** a model tester, after N150. One error 501 at a renewal changed the external port, and the former mapping survived a clean stop.
- **Cause.** Error 725, with which such a router answers every lease, counted as the first of the two attempts for a port.
- **Fix.** Only other faults count.
- **Remaining.** After two faults in a row the port changes, and such a router keeps the former mapping. N150 says why it is not deleted.
- **Cost.** At most one more request.
- **Test.** `TestPermanentMappingChangesThePortOnlyAfterARepeatedFault`.
