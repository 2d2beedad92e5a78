# N150: port mappings led to the wrong address, or changed their port

Found by a model tester with miniupnpd.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After the host got another LAN address, the mapping still led to the old one. | A renewal used the gateway client of the first mapping. | Each renewal reads the route. If that has changed, it deletes the mapping and requests the same port again. | `TestMappingFollowsTheHostToItsNewAddress` |
| With `--listen` on a second address, the router forwarded to the first. | The mapping took the route's source. | It takes the listen address, if there is one. | `TestGatewaysForwardToTheListenAddress` |
| With `HTTP_PROXY`, no port was mapped. | The UPnP library uses the default HTTP transport. | It gets one without a proxy. | `TestUPnPUsesNoProxy` |
| One error 501 at a renewal changed the external port, to which seats are bound. | Any fault drew a new port. | The same port is requested twice first. | `TestUPnPChangesThePortOnlyAfterARepeatedFault` |

**Rejected.** Deleting a mapping that a new port has replaced: the old port can belong to another host by then. It expires within 20 minutes, unless the router grants only permanent mappings.

**Cost.** One read of the routing table per minute. The library's client is a global variable, so other users of goupnp in the same program bypass the proxy too.
