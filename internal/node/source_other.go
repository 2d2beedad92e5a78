//go:build !linux

package node

import "net"

// preferStableSource is implemented only for Linux.
func preferStableSource(*net.UDPConn) {}
