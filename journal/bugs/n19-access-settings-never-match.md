# N19: access settings that denied every client

- **Found by** a model tester: a token variable with a final CR, and an allowed host with a port. `--check` accepted both.
- **Cause.** Only the token file was trimmed and validated, and only the request's host lost its port.
- **Fix.** The variable is read like the file. Allowed hosts lose their port too, and a URL or a list in one value is refused.
- **Cost.** None.
- **Tests.** `TestPathsAndTokensAreNotMisread` and `TestConfigErrorsNameTheCause` in `cli`, and `TestBrowserRequestsFromOtherSitesAreDenied` in `httpapi`.
