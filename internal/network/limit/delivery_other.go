//go:build !linux

package limit

import "net"

// limitDeliveryTime leaves connection to the system's limit on retransmissions.
func limitDeliveryTime(net.Conn) {}
