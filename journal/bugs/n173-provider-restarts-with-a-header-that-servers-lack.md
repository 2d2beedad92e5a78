# N173: a provider that restarted during an outage, with a header that no server had, was absent from complete results

- **Found by** a model tester, on real processes, after the fix of [N230](n230-provider-without-a-descriptor.md).
- **Symptom.** The provider's status showed `clock is not synchronized`, and complete listings omitted it for the rest of the outage.
- **Cause.** A provider stores no descriptors. It downloaded only those of its latest header, which no server had, both to measure
  its clock and to read its own record.
- **Fix.** After a failed download, the clock asks a cohort of the previous header. From 7 s after the start, a provider without the active
  owner's descriptor reads its record from the replaced cohort. It accepts only an unsealed checkpoint, which precedes every write that a successor saves.
- **Failed attempt.** With the clock's fix alone, the provider waited for its own record and stayed absent.
- **Cost.** Such a provider renews only after these timeouts, so a short lease can end first. It no longer waits for the authorities, so a model tester's disk snapshot then showed [A2](a2-backup-undoes-withdrawal.md) as in any other outage. [N174](n174-provider-with-two-headers-that-servers-lack.md) remains.
- **Test.** `TestProviderWithAHeaderThatServersLackRenewsAfterARestart` fails without either part.
