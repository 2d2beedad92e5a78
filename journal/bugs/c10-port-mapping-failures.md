# C10: no port mapping with some routers

- **Found by** a model tester, with mock gateways: two UPnP devices, a floating gateway address, or a NAT-PMP reply after 1 s.
- **Cause.** Only the first UPnP device was tried, it had to have the gateway's address, and NAT-PMP waited for 1 s.
- **Fix.** All devices on the gateway's link are tried. One with another address must have the node's public address. NAT-PMP waits for 8 s.
- **Cost.** A router that ignores NAT-PMP silently delays UPnP by 8 s.
- **Tests.** `gateway_test.go` in `portmap`. Both scripts pass.
- **A gap in the fix,** found by a model tester: after a restart behind a floating gateway, or before the router's UPnP service, the first attempt failed and
  no other followed for 10 minutes, since the authorities still held the node reachable. A node that has once needed a mapping now keeps trying, at
  most every 10 minutes in the end. `TestPreviousPortIsMappedAfterAFailedFirstAttempt` shows it, and the script gets its mapping after 8 s.
