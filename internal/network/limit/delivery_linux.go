package limit

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitDeliveryTime ends connection once sent data has been unacknowledged for deliveryTimeout. Keepalive probes
// stop while data is in flight, and Linux would retransmit it for 15 minutes.
func limitDeliveryTime(connection net.Conn) {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		// Both fail only for a connection that is closed, or not TCP.
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(deliveryTimeout.Milliseconds()))
		})
	}
}
