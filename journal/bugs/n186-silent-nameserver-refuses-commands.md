# N186: a silent first nameserver refused every lookup with `--genesis` on an IPv6-only host

- **Found by** a model tester, after N71, in 5 of 5 runs.
- **Cause.** The resolver's timeout of 5 s took the lookup's whole timeout, and each command is a new process.
- **Fix.** A command first waits up to 15 s for an entry point. A host with a direct route does not wait, nor does a command with `--timeout`, which retries.
- **Cost.** Without a route and with a silent DNS, a command fails up to 15 s later. While only some names are resolved, it starts 250 ms later.
- **Test.** `TestWaitForRouteTakesTheDelayOfTheDNSOnlyWithoutARoute` covers the wait. The command's use of it was checked on real processes.
