package netem

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/network/transport"
)

// memoryBufferSize is the receive buffer of an in-memory socket, in bytes.
const memoryBufferSize = 4 << 20

// MemoryNetwork connects sockets without the kernel, so that they work in the virtual time of
// testing/synctest. Delivery is immediate; Emulator.Wrap adds link conditions.
type MemoryNetwork struct {
	mutex   sync.RWMutex
	sockets map[netip.AddrPort]*memorySocket
}

// NewMemoryNetwork returns a network without sockets.
func NewMemoryNetwork() *MemoryNetwork {
	return &MemoryNetwork{sockets: map[netip.AddrPort]*memorySocket{}}
}

// Listen returns a socket for a transport.Endpoint. It takes address over from any earlier socket.
// It supports neither deadlines nor ReadFrom and WriteTo.
func (n *MemoryNetwork) Listen(address netip.AddrPort) transport.BatchConn {
	socket := &memorySocket{network: n, address: address}
	socket.changed.L = &socket.mutex
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sockets[address] = socket
	return socket
}

type memoryBatch struct {
	datagrams    []byte
	datagramSize int
	from         netip.AddrPort
	arrivedAt    time.Time
}

type memorySocket struct {
	network *MemoryNetwork
	address netip.AddrPort

	mutex    sync.Mutex
	changed  sync.Cond
	batches  []memoryBatch
	size     int
	isClosed bool
	filter   transport.LookupFilter
}

func (s *memorySocket) WriteBatch(datagrams []byte, datagramSize int, to transport.Route) error {
	s.network.mutex.RLock()
	receiver := s.network.sockets[to.Remote]
	s.network.mutex.RUnlock()
	if receiver != nil {
		receiver.addBatch(memoryBatch{bytes.Clone(datagrams), datagramSize, s.address, time.Now()})
	}
	return nil
}

func (s *memorySocket) addBatch(batch memoryBatch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed && s.size < memoryBufferSize && !s.filter.DropsDatagram(batch.datagrams) {
		s.batches = append(s.batches, batch)
		s.size += len(batch.datagrams)
		s.changed.Signal()
	}
}

func (s *memorySocket) SetLookupFilter(filter transport.LookupFilter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.filter = filter
}

func (s *memorySocket) ReadBatch(deliver transport.DatagramHandler) error {
	batch, err := s.takeBatch()
	if err != nil {
		return err
	}
	for datagram := range slices.Chunk(batch.datagrams, batch.datagramSize) {
		deliver(datagram, transport.Route{Remote: batch.from}, batch.arrivedAt)
	}
	return nil
}

func (s *memorySocket) takeBatch() (memoryBatch, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.batches) == 0 && !s.isClosed {
		s.changed.Wait()
	}
	if s.isClosed {
		return memoryBatch{}, net.ErrClosed
	}
	batch := s.batches[0]
	s.batches[0] = memoryBatch{}
	s.batches = s.batches[1:]
	s.size -= len(batch.datagrams)
	return batch, nil
}

func (s *memorySocket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.batches = nil
	s.changed.Broadcast()
	return nil
}

func (s *memorySocket) LocalAddr() net.Addr                  { return net.UDPAddrFromAddrPort(s.address) }
func (*memorySocket) ReadFrom([]byte) (int, net.Addr, error) { return 0, nil, errors.ErrUnsupported }
func (*memorySocket) WriteTo([]byte, net.Addr) (int, error)  { return 0, errors.ErrUnsupported }
func (*memorySocket) SetDeadline(time.Time) error            { return errors.ErrUnsupported }
func (*memorySocket) SetReadDeadline(time.Time) error        { return errors.ErrUnsupported }
func (*memorySocket) SetWriteDeadline(time.Time) error       { return errors.ErrUnsupported }
