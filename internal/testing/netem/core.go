package netem

import (
	"net"
	"time"

	"example.com/cohortnet/internal/network/transport"
)

// VirtualCore gives computations a duration in the virtual time of testing/synctest. It runs one at
// a time, in order of arrival.
type VirtualCore chan struct{}

// NewVirtualCore returns an idle core.
func NewVirtualCore() VirtualCore { return make(VirtualCore, 1) }

// SpendTime waits for the core and occupies it for duration.
func (c VirtualCore) SpendTime(duration time.Duration) {
	c <- struct{}{}
	time.Sleep(duration)
	<-c
}

// WrapConn returns a socket whose reader spends datagramCost on each datagram. Like a goroutine, it
// reads all datagrams that have arrived once it has the core.
func (c VirtualCore) WrapConn(conn net.PacketConn, datagramCost time.Duration) transport.BatchConn {
	return &meteredConn{BatchConn: transport.NewBatchConn(conn), core: c, datagramCost: datagramCost}
}

type meteredConn struct {
	transport.BatchConn
	core                     VirtualCore
	datagramCost, unpaidCost time.Duration
	scheduledAt              time.Time
}

func (c *meteredConn) ReadBatch(deliver transport.DatagramHandler) error {
	return c.BatchConn.ReadBatch(func(datagram []byte, from transport.Route, arrivedAt time.Time) {
		c.unpaidCost += c.datagramCost
		if arrivedAt.After(c.scheduledAt) {
			c.core.SpendTime(c.unpaidCost)
			c.unpaidCost = 0
			c.scheduledAt = time.Now()
		}
		deliver(datagram, from, arrivedAt)
	})
}
