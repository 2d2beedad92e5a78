# N156: untrusted text in Delegated Routing and the dashboard

Found by a model tester. Each test fails without its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 20 requests with a CID of 60,000 digits took 20 s of CPU time. | Base36 decodes in quadratic time. | Over 4,096 characters are 422. | `TestLongCIDIsRefusedBeforeItIsDecoded` |
| A public network returned NAT64 and 6to4 addresses of private hosts. | The library counts both prefixes as public. | The embedded address decides. Local-use NAT64 is private. | `TestPublicNetworkOmitsPrivateAddresses` |
| U+202E in a tag reversed the text after it. | Text nodes obey bidirectional controls. | The dashboard escapes them, as the command line does. | `dashboard.test.js` |

**Cost.** A CID that inlines over about 2.5 kB cannot be looked up by HTTP.
