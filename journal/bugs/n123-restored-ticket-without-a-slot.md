# N123: an advertisement after a restore held no slot

- **Found by:** seeds 11 and 14 of `TestProviderFollowsReferenceModel`.
- **Symptom:** a backup from before a withdrawal was restored, and a PUT followed at once. The ledger held the slot as released until the ticket's renewal.
- **Cause:** the PUT used the stored ticket, and its receipt ended the comparison that would have found the withdrawal.
- **Fix:** such a request claims the ticket again, also after a restart.
- **Cost:** one ticket request, in the background, for a PUT in the first seconds after a restart.
- **Test:** `TestAdvertisementAfterARestoreClaimsTheReleasedSlot` failed before the fix.
