# N113: a restart reset an authority's three days until a new protocol version

**Found by** a model developer, from reading. With over a third of the authorities restarting every few days, a few outdated nodes delayed the version for good.

**Cause.** The start of the period was only in memory.

**Fix.** `upgrade-timer.json` holds it, in the ledger's time. The file is removed when an authority returns to an older release, or the version is in force.

**Cost.** One more file in the authority's directory, written once when the period starts. If it is lost or damaged, the three days start again.

**Test.** `TestUpgradeTimerContinuesAfterARestart` fails if the file is not read.
