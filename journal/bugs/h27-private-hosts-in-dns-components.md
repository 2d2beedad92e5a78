# H27: Delegated Routing returned private hosts

- **Found by** a model tester: `/dns4/192.168.1.1`, `/dns/LOCALHOST` and `/dns/printer.local.` were returned in a public network.
- **Cause.** `manet.IsPublicAddr` takes any DNS value for public, except a few suffixes in lower case. The libp2p adapter had the same check.
- **Fix.** Both use `publicaddress.IsPublic`. An IP address in a DNS component is judged as an address. A name needs a top-level domain of the public
  suffix list, which also excludes `127.1`, `2130706433` and `printer`.
- **Cost.** A name under a top-level domain that is newer than that list is omitted. Names are not resolved.
- **Test.** `TestPublicNetworkOmitsPrivateAddresses` in `httpapi`. The tester's script passes.
