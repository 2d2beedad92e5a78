# N193: a usage error of `sample` waited for the DNS

- **Found by** a model tester. The fix of N186 caused it.
- **How it showed.** On an IPv6-only host with a silent DNS, `sample --count -1 --genesis FILE` exited with 2 after 10.2 s instead of 0.13 s.
- **Cause.** The lookup validates its options, and it starts after the wait.
- **Fix.** `sample` validates its count and filter before its peer starts.
- **Remaining cost of N186.** On such a host, other commands report an invalid value, such as a `--lease`, up to 15 s later, with the same message and exit code.
- **Test.** `TestSampleValidatesCountBeforeItsPeerStarts`.
