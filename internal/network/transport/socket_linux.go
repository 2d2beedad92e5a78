package transport

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Kernel limits of one segmented write.
const (
	maxOffloadSize  = 65000
	maxOffloadCount = 64
)

// offloadConn implements BatchConn with UDP generic segmentation offload (GSO)
// and generic receive offload (GRO): a batch crosses the kernel as one buffer.
type offloadConn struct {
	*net.UDPConn
	rawConn        syscall.RawConn
	gsoUnsupported atomic.Bool

	// The remaining fields belong to the reading goroutine.
	receiveCallback func(descriptor uintptr) bool // c.receiveBatch, allocated once.
	isConfigured    bool
	control         [64]byte
	arrivedAt       time.Time
	batch           receivedBatch
}

type receivedBatch struct {
	buffer            *scratchBuffer
	size, controlSize int
	from              syscall.Sockaddr
	err               error
}

func newOffloadConn(conn *net.UDPConn) BatchConn {
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return &portableConn{PacketConn: conn}
	}
	c := &offloadConn{UDPConn: conn, rawConn: rawConn}
	c.receiveCallback = c.receiveBatch
	return c
}

func (c *offloadConn) WriteBatch(datagrams []byte, datagramSize int, to netip.AddrPort) error {
	if len(datagrams) <= datagramSize {
		_, err := c.WriteToUDPAddrPort(datagrams, to)
		return err
	}
	chunkCount := max(1, min(maxOffloadCount, maxOffloadSize/datagramSize))
	for chunk := range slices.Chunk(datagrams, chunkCount*datagramSize) {
		if err := c.writeSegmented(chunk, datagramSize, to); err != nil {
			return err
		}
	}
	return nil
}

func (c *offloadConn) writeSegmented(datagrams []byte, datagramSize int, to netip.AddrPort) error {
	if c.gsoUnsupported.Load() {
		return writeSeparately(c, datagrams, datagramSize, to)
	}
	_, _, err := c.WriteMsgUDPAddrPort(datagrams, encodeSegmentControl(datagramSize), to)
	if err == nil {
		return nil
	}
	if errors.Is(err, unix.EIO) { // The device lacks checksum offload. Other errors may concern one route only.
		c.gsoUnsupported.Store(true)
	}
	return writeSeparately(c, datagrams, datagramSize, to)
}

// encodeSegmentControl returns the UDP_SEGMENT control message: a struct cmsghdr, whose
// length field has the size of a pointer, followed by datagramSize.
func encodeSegmentControl(datagramSize int) []byte {
	control := make([]byte, 0, unix.CmsgSpace(2))
	if unix.SizeofPtr == 8 {
		control = binary.NativeEndian.AppendUint64(control, uint64(unix.CmsgLen(2)))
	} else {
		control = binary.NativeEndian.AppendUint32(control, uint32(unix.CmsgLen(2)))
	}
	control = binary.NativeEndian.AppendUint32(control, unix.IPPROTO_UDP)
	control = binary.NativeEndian.AppendUint32(control, unix.UDP_SEGMENT)
	return binary.NativeEndian.AppendUint16(control, uint16(datagramSize))[:cap(control)]
}

func (c *offloadConn) ReadBatch(deliver func([]byte, netip.AddrPort)) error {
	if err := c.rawConn.Read(c.receiveCallback); err != nil {
		return err
	}
	batch := c.batch
	c.batch = receivedBatch{}
	defer scratchBuffers.Put(batch.buffer)
	if batch.err != nil {
		return batch.err
	}
	from := convertSocketAddress(batch.from)
	var datagramSize int
	datagramSize, c.arrivedAt = decodeControl(c.control[:batch.controlSize], batch.size)
	for datagram := range slices.Chunk(batch.buffer.bytes[:batch.size], max(1, datagramSize)) {
		deliver(datagram, from)
	}
	return nil
}

func (c *offloadConn) GetArrivalTime() time.Time {
	if c.arrivedAt.IsZero() {
		return time.Now()
	}
	return c.arrivedAt
}

// receiveBatch tries one read into c.batch. If that would block, it returns false and holds no buffer.
func (c *offloadConn) receiveBatch(descriptor uintptr) bool {
	if !c.isConfigured {
		c.isConfigured = true
		// A kernel without GRO delivers the datagrams one by one.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_UDP, unix.UDP_GRO, 1)
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMP_NEW, 1)
	}
	batch := receivedBatch{buffer: acquireScratchBuffer()}
	// unix.Recvmsg would add a getsockopt system call per datagram.
	batch.size, batch.controlSize, _, batch.from, batch.err = syscall.Recvmsg(int(descriptor), batch.buffer.bytes[:], c.control[:], 0)
	if errors.Is(batch.err, unix.EAGAIN) {
		scratchBuffers.Put(batch.buffer)
		return false
	}
	c.batch = batch
	return true
}

// decodeControl returns the datagram size in a UDP_GRO control message, or else batchSize, and the
// time in a SO_TIMESTAMP_NEW control message, or else the zero time.
func decodeControl(control []byte, batchSize int) (datagramSize int, arrivedAt time.Time) {
	datagramSize = batchSize
	for len(control) >= unix.CmsgLen(4) {
		header, data, remainder, err := unix.ParseOneSocketControlMessage(control)
		switch {
		case err != nil:
			return datagramSize, arrivedAt
		case header.Level == unix.IPPROTO_UDP && header.Type == unix.UDP_GRO && len(data) >= 4:
			datagramSize = int(binary.NativeEndian.Uint32(data))
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SO_TIMESTAMP_NEW && len(data) >= 16:
			seconds, microseconds := int64(binary.NativeEndian.Uint64(data)), int64(binary.NativeEndian.Uint64(data[8:]))
			arrivedAt = time.Unix(seconds, 1000*microseconds)
		}
		control = remainder
	}
	return datagramSize, arrivedAt
}

func convertSocketAddress(address syscall.Sockaddr) netip.AddrPort {
	switch address := address.(type) {
	case *syscall.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(address.Addr), uint16(address.Port))
	case *syscall.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(address.Addr).Unmap(), uint16(address.Port))
	default:
		return netip.AddrPort{}
	}
}
