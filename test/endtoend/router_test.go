package endtoend

import (
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/cohortnet/internal/network/transport"
)

// natRouter is a socket behind a port-restricted NAT: it receives only from
// addresses to which it has sent.
type natRouter struct {
	net.PacketConn // the first external socket; supplies the deadline methods
	external       atomic.Pointer[net.UDPConn]
	flows          sync.Map // of netip.AddrPort
	flowCount      atomic.Int64
	isOffline      atomic.Bool
}

func newNATRouter(t *testing.T) *natRouter {
	t.Helper()
	router := &natRouter{}
	router.changeAddress(t)
	router.PacketConn = router.external.Load()
	return router
}

// changeAddress moves the router to a new external port and returns that port.
func (r *natRouter) changeAddress(t *testing.T) uint16 {
	t.Helper()
	socket, err := transport.ListenUDP(netip.MustParseAddrPort("127.0.0.1:0"))
	requireNoError(t, err)
	if previous := r.external.Swap(socket); previous != nil {
		requireNoError(t, previous.Close())
	}
	return transport.ConvertAddress(socket.LocalAddr()).Port()
}

func (r *natRouter) WriteTo(datagram []byte, to net.Addr) (int, error) {
	if r.isOffline.Load() {
		return len(datagram), nil
	}
	if _, isOpen := r.flows.LoadOrStore(transport.ConvertAddress(to), true); !isOpen {
		r.flowCount.Add(1)
	}
	return r.external.Load().WriteTo(datagram, to)
}

func (r *natRouter) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		socket := r.external.Load()
		length, from, err := socket.ReadFrom(buffer)
		if err != nil && socket == r.external.Load() {
			return 0, nil, err
		} else if err != nil {
			continue
		}
		if _, isOpen := r.flows.Load(transport.ConvertAddress(from)); isOpen && !r.isOffline.Load() {
			return length, from, nil
		}
	}
}

func (r *natRouter) Close() error { return r.external.Load().Close() }
