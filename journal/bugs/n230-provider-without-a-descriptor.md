# N230: a restarted provider that held a header which no server had was absent from complete results

- **Found by:** a model tester, on real processes.
- **Symptom:** the servers were cut off while a header was published, the provider restarted and received it, and the authorities stopped.
  The replaced cohort kept running. The provider signed nothing, and complete listings omitted it for the rest of the outage.
- **Cause:** earlier owners were traced only from an owner whose descriptor was known, and only the authorities had that one.
- **Fix:** once the active owner's descriptor has been missing for 5 s, the provider traces its predecessors, and escalates to them.
- **Cost:** such a provider fetches the earlier headers and descriptors that have not expired.
- **Test:** `TestProviderWithoutTheOwnersDescriptorReachesTheReplacedCohort` failed before the fix.
