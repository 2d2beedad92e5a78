//go:build !linux

package transport

import "net"

// newOffloadConn has no segmentation offload to use outside Linux.
func newOffloadConn(conn *net.UDPConn) BatchConn { return newProbedConn(conn) }

// getReceiveBufferSize returns zero, for unknown. Only Linux reduces the requested size silently.
func getReceiveBufferSize(BatchConn) int { return 0 }
