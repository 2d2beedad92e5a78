# N192: `--proof /dev/stdout >proof.json` gave an invalid file

- **Found by** a model tester, in 2 of 2 runs. The fix of N188 caused it, also for `--receipt`.
- **Cause.** The document was written first. Standard output has its own file offset, so the result overwrote the document's start.
- **Fix.** If the path is the file of standard output or standard error, the document is written last, as in earlier releases.
- **Test.** `TestDocumentReplacesTheResultInRedirectedOutput`.
