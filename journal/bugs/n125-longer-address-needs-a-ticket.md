# N125: a longer default address was not published without the authorities

- **Found by:** a model tester.
- **Symptom:** the address changed in their outage, the record grew from 397 to 402 bytes, and the node renewed the old address.
- **Cause:** the ticket was sized for the current address.
- **Fix:** a write requests the units for the longest address. If that fails, it takes those that it needs, and the node asks for the rest in the background.
- **Failed attempt:** only the background request. The tester's script stops the authorities before it is granted.
- **Cost:** one more unit for a record that is just below a multiple of 400 bytes.
- **Remains:** the authorities refuse that unit, or are down from the time of the write.
- **Test:** `TestTicketAdmitsTheLongestDefaultAddress` fails without the fix.

## Open: a change that fits the held ticket

- **Found by:** a model tester.
- **Symptom:** a second PUT, of 397 bytes, was saved. The authorities stopped at once, the address grew, and the node renewed the old one. With 3 s before the stop, it passes.
- **Cause:** that write needs no ticket, so the spare unit is requested only after its receipt.
- **Failed attempt:** the change waited up to 5 s for the spare unit. That passed in virtual time. On real processes the request timed out with the authorities up, and the script still failed.
  By reading, they limit repeated votes for one topic. The attempt was undone. A longer wait was not tried: it would also delay such a change in every outage.
- **Test:** `TestKnownIssueChangeThatFitsTheTicketIsSavedWithoutTheSpareUnit` is expected to fail.
