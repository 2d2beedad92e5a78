package transport

import (
	"errors"
	"fmt"
	"net"
)

// DefaultEgressBytesPerSecond is the default pacing rate, 200 Mbit/s.
const DefaultEgressBytesPerSecond = 25_000_000

// MaxBitsPerSecond is the greatest rate at which an endpoint sends.
const MaxBitsPerSecond = 1_000_000_000

// Config configures an Endpoint.
type Config struct {
	// Conn is the UDP socket. The endpoint owns it once NewEndpoint has succeeded.
	Conn net.PacketConn
	// Handler answers requests, each on its own goroutine. It must return once its context
	// is canceled. An endpoint without a handler ignores all requests.
	Handler Handler
	// EgressBytesPerSecond paces datagram messages of more than one fragment. It smooths bursts
	// and is no traffic budget; QUIC has its own congestion control. Zero selects the default.
	EgressBytesPerSecond int
	// MaxFlowCount bounds the distinct destinations contacted per minute, and with them the entries
	// in a NAT router's table. Calls to further destinations fail with ErrOverloaded. Zero, the
	// default, means no bound, because authorities and coordinators must reach every member.
	// Set it on peers behind a home router. See journal/transport.md.
	MaxFlowCount int
	// DisableParity saves about 10% of the bytes of a 25 kB message. It is off by default because
	// at 0.5% loss every tenth such message then needs another round trip. Set it on loss-free
	// links that are billed by volume. See journal/transport.md.
	DisableParity bool
}

func (c *Config) validateFields() error {
	switch {
	case c.Conn == nil:
		return errors.New("invalid transport configuration: Conn is nil")
	case c.EgressBytesPerSecond < 0:
		return fmt.Errorf("invalid transport configuration: EgressBytesPerSecond=%d is negative", c.EgressBytesPerSecond)
	case c.MaxFlowCount < 0:
		return fmt.Errorf("invalid transport configuration: MaxFlowCount=%d is negative", c.MaxFlowCount)
	default:
		return nil
	}
}
