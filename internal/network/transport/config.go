package transport

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/netip"
)

// Bounds of Config.BudgetBitsPerSecond.
const (
	MinBitsPerSecond = 64_000
	// MaxBitsPerSecond is the greatest rate at which an endpoint sends. A larger budget has the same effect.
	MaxBitsPerSecond = 2_000_000_000
)

// Config configures an Endpoint. Only Conn is required.
type Config struct {
	// Conn is the UDP socket. The endpoint owns it once NewEndpoint has succeeded.
	Conn net.PacketConn
	// Handler answers requests, concurrently. Any long wait must select on its context.
	// An endpoint without a handler ignores all requests.
	Handler Handler
	// HandlerCount bounds the handlers of each class that run at once, apart from those that have
	// waited on their context. The default suits a peer with a budget.
	HandlerCount int
	// HasReplyWriter moves the writes of datagram replies to a goroutine of their own. That costs each reply a wakeup
	// while the endpoint is idle, and lets the handlers of a busy one use several cores.
	HasReplyWriter bool
	// GetProfile classifies a request by its first ProfilePrefixSize bytes, or fewer if it is
	// shorter. It must not block. By default all requests are ClassLookup and cost nothing.
	GetProfile func(prefix []byte) RequestProfile
	// BudgetBitsPerSecond bounds all that the endpoint sends in any 10 s, IP and UDP headers included. Zero means no budget.
	BudgetBitsPerSecond int
	// IsDialable restricts the destinations of calls and one-way messages. By default all are allowed.
	IsDialable func(to netip.AddrPort) bool
	// MaxFlowCount bounds the distinct destinations contacted per minute, and with them the entries
	// in a NAT router's table. Calls to further destinations fail with ErrOverloaded. Zero, the
	// default, means no bound, because authorities and coordinators must reach every member.
	// Set it on peers behind a home router. See journal/transport.md.
	MaxFlowCount int
	// Secret derives the key of QUIC's stateless resets. An endpoint that restarts with the same
	// secret ends its former connections at once. The default is random.
	Secret []byte
}

func (c *Config) validateFields() error {
	switch {
	case c.Conn == nil:
		return errors.New("invalid transport configuration: Conn is nil")
	case c.BudgetBitsPerSecond != 0 && c.BudgetBitsPerSecond < MinBitsPerSecond:
		return fmt.Errorf("invalid transport configuration: BudgetBitsPerSecond=%d is below %d", c.BudgetBitsPerSecond, MinBitsPerSecond)
	case c.MaxFlowCount < 0:
		return fmt.Errorf("invalid transport configuration: MaxFlowCount=%d is negative", c.MaxFlowCount)
	default:
		return nil
	}
}

func (c *Config) applyDefaults() {
	if c.GetProfile == nil {
		c.GetProfile = func([]byte) RequestProfile { return RequestProfile{MaxSize: MaxRequestSize} }
	}
	if c.BudgetBitsPerSecond == 0 || c.BudgetBitsPerSecond > MaxBitsPerSecond {
		c.BudgetBitsPerSecond = MaxBitsPerSecond
	}
	c.HandlerCount = max(c.HandlerCount, defaultHandlerCount)
	if len(c.Secret) == 0 {
		c.Secret = []byte(rand.Text())
	}
}
