package node

import "context"

// maintainPortMapping does nothing without UDP. The initializers of package portmap would add an HTTP client and TLS to the module.
func (*Peer) maintainPortMapping(context.Context, uint16) {}
