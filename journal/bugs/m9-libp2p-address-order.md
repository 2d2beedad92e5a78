# M9: a libp2p host's LAN address was not published

- **Found by** a model tester, on a host with a container bridge. The record had four loopback and four bridge addresses.
- **Cause.** The router took the first 8 of `host.Addrs()`, which has four transports per IP address, in byte order.
- **Fix.** It ranks public before private before loopback addresses, and takes the IP addresses of one scope in turn.
- **Cost.** A host with many interfaces publishes fewer transports for each.
- **Test.** `TestEachInterfaceIsAdvertisedBeforeLoopback` in `libp2p`. The tester's script passes.
