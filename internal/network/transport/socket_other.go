//go:build !linux

package transport

import "net"

// newOffloadConn has no segmentation offload to use outside Linux.
func newOffloadConn(conn *net.UDPConn) BatchConn { return &portableConn{PacketConn: conn} }
