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

// WrapConn returns a socket whose reader spends datagramCost on each datagram.
func (c VirtualCore) WrapConn(conn net.PacketConn, datagramCost time.Duration) transport.BatchConn {
	return meteredConn{transport.NewBatchConn(conn), c, datagramCost}
}

type meteredConn struct {
	transport.BatchConn
	core         VirtualCore
	datagramCost time.Duration
}

func (c meteredConn) ReadBatch(deliver transport.DatagramHandler) error {
	return c.BatchConn.ReadBatch(func(datagram []byte, from transport.Route, arrivedAt time.Time) {
		c.core.SpendTime(c.datagramCost)
		deliver(datagram, from, arrivedAt)
	})
}
