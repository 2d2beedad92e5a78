# H18: with short epochs, a lost cohort was never fenced

Found by a model tester. With epochs of 12 s, writes still failed as provisional 180 s after the loss.

**Cause.** A coordinator waits 15 s for a seal before the ancestry import that a fence needs. Each new cohort started that wait again.

**Fix.** For an inherited gap, the waits count from the earliest known header that omits its source. That covers frequent splits and bans too.

**Test.** `TestFrequentHandoversDoNotPreventTheFence` fails without the fix. `short-epoch-never-fences.mjs` failed for the tester, and passes.

**Cost.** No message, format or wait changes.
