package node

import (
	"net"

	"golang.org/x/sys/unix"
)

// preferPublicSource is IPV6_PREFER_SRC_PUBLIC of RFC 5014.
const preferPublicSource = 0x0002

// preferStableSource keeps conn from sending from a temporary IPv6 address (RFC 8981) if the host has
// another. Seats and records carry the source address, and would be unreachable once a temporary one expires.
func preferStableSource(conn *net.UDPConn) {
	if raw, err := conn.SyscallConn(); err == nil {
		// An IPv4 socket lacks the option.
		_ = raw.Control(func(socket uintptr) {
			_ = unix.SetsockoptInt(int(socket), unix.IPPROTO_IPV6, unix.IPV6_ADDR_PREFERENCES, preferPublicSource)
		})
	}
}
