# C3: unexplained hashes, and a lost keyboard focus

- **Found by** a model tester, on the dashboard of a new node.
- **Cause.** The network stores only a topic's hash, which the page did not say. Draw used the `disabled` attribute, which takes the focus.
- **Fix.** A note explains `sha256:` entries, and the button uses `aria-disabled`.
- **Cost.** None.
- **Tests.** "keeps the keyboard focus on Draw" and the test before it in `integration/dashboard.test.js`, in Chromium.
