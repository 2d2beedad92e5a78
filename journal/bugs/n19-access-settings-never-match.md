# N19: access settings that denied every client

- **Found by** a model tester: a token variable with a final CR, and an allowed host with a port. `--check` accepted both.
- **Cause.** Only the token file was trimmed and validated, and only the request's host lost its port.
- **Fix.** The variable is trimmed, and cannot be blank or have control characters. Allowed hosts lose their port too, and a URL or a list in one value is refused by `--check` (see N187).
- **Failed attempt.** A model tester found that the first version refused a variable with spaces, and took the end of a bare IPv6 address for a port. Both work again.
- **Cost.** None.
- **Tests.** `TestPathsAndTokensAreNotMisread` and `TestConfigErrorsNameTheCause` in `cli`, and `TestBrowserRequestsFromOtherSitesAreDenied` in `httpapi`.
