# N125: a longer default address was not published without the authorities

- **Found by:** a model tester.
- **Symptom:** the address changed in their outage, the record grew from 397 to 402 bytes, and the node renewed the old address.
- **Cause:** the ticket was sized for the current address.
- **Fix:** a write requests the units for the longest address. If that fails, it takes those that it needs, and the node asks for the rest in the background.
- **Failed attempt:** only the background request. The tester's script stops the authorities before it is granted.
- **Cost:** one more unit for a record that is just below a multiple of 400 bytes.
- **Remains:** the authorities refuse that unit, or are down from the time of the write.
- **Test:** `TestTicketAdmitsTheLongestDefaultAddress` fails without the fix.
