package transport

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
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
	hasFiltered    atomic.Bool
	overflows      overflowMonitor

	// sendMutex guards sending, the argument of sendCallback. A closure for each message would be allocated.
	sendMutex    sync.Mutex
	sendCallback func(descriptor uintptr)
	sending      outgoingMessage

	// The remaining fields belong to the reading goroutine.
	receiveCallback func(descriptor uintptr) bool // c.receiveBatch, allocated once.
	isGROEnabled    bool
	bufferSize      int
	control         [maxControlSize]byte
	batch           receivedBatch
}

type outgoingMessage struct {
	data, control []byte
	to            socketAddress
	errno         unix.Errno
}

type receivedBatch struct {
	buffer            *scratchBuffer
	size, controlSize int
	from              socketAddress
	hasBufferSpace    bool
	errno             unix.Errno
}

func newOffloadConn(conn *net.UDPConn) BatchConn {
	rawConn, err := conn.SyscallConn()
	if err == nil {
		err = rawConn.Control(func(descriptor uintptr) {
			enableControlMessages(int(descriptor), ConvertAddress(conn.LocalAddr()).Addr())
		})
	}
	if err != nil {
		return newProbedConn(conn)
	}
	c := &offloadConn{UDPConn: conn, rawConn: rawConn}
	c.receiveCallback, c.sendCallback = c.receiveBatch, c.transferOutgoing
	return c
}

func (c *offloadConn) WriteBatch(datagrams []byte, datagramSize int, to Route) error {
	chunkCount := max(1, min(maxOffloadCount, maxOffloadSize/datagramSize))
	for chunk := range slices.Chunk(datagrams, chunkCount*datagramSize) {
		if err := c.writeSegmented(chunk, datagramSize, to); err != nil {
			return err
		}
	}
	return nil
}

func (c *offloadConn) writeSegmented(datagrams []byte, datagramSize int, to Route) error {
	control := encodeSourceControl(to.Local)
	if len(datagrams) > datagramSize && !c.gsoUnsupported.Load() {
		err := c.sendMessage(datagrams, appendSegmentControl(control, datagramSize), to.Remote)
		if err == nil {
			return nil
		}
		if errors.Is(err, unix.EIO) { // The device lacks checksum offload. Other errors may concern one route only.
			c.gsoUnsupported.Store(true)
		}
	}
	for datagram := range slices.Chunk(datagrams, datagramSize) {
		if err := c.sendMessage(datagram, control, to.Remote); err != nil {
			return err
		}
	}
	return nil
}

func (c *offloadConn) sendMessage(data, control []byte, to netip.AddrPort) error {
	if to.Addr().Zone() == "" && c.trySend(data, control, to) {
		return nil
	}
	// Package net resolves zones, waits for buffer space and describes errors.
	_, _, err := c.WriteMsgUDPAddrPort(data, control, to)
	return err
}

func (c *offloadConn) trySend(data, control []byte, to netip.AddrPort) (isSent bool) {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	c.sending = outgoingMessage{data: data, control: control, to: encodeSocketAddress(to)}
	isSent = c.rawConn.Control(c.sendCallback) == nil && c.sending.errno == 0
	c.sending = outgoingMessage{}
	return isSent
}

// transferOutgoing requires c.sendMutex.
func (c *offloadConn) transferOutgoing(descriptor uintptr) {
	_, _, c.sending.errno = transferMessage(unix.SYS_SENDMSG, descriptor, &c.sending.to, c.sending.data, c.sending.control)
}

func (c *offloadConn) ReadBatch(deliver DatagramHandler) error {
	if err := c.rawConn.Read(c.receiveCallback); err != nil {
		return err
	}
	batch := c.batch
	c.batch = receivedBatch{}
	defer scratchBuffers.Put(batch.buffer)
	if batch.errno != 0 {
		return batch.errno
	}
	now := time.Now()
	metadata := batchMetadata{datagramSize: batch.size, arrivedAt: now}
	metadata.decodeControl(c.control[:batch.controlSize])
	c.overflows.observeRead(socketRead{metadata.arrivedAt, now, metadata.dropCount, batch.hasBufferSpace})
	from := Route{Remote: decodeSocketAddress(&batch.from), Local: metadata.localAddress}
	for datagram := range slices.Chunk(batch.buffer.bytes[:batch.size], max(1, metadata.datagramSize)) {
		deliver(datagram, from, metadata.arrivedAt)
	}
	return nil
}

// receiveBatch tries one read into c.batch. If that would block, it returns false and holds no buffer.
func (c *offloadConn) receiveBatch(descriptor uintptr) bool {
	if !c.isGROEnabled { // Not earlier, because ReadFrom cannot split a batch.
		c.isGROEnabled = true
		// A kernel without GRO delivers the datagrams one by one.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_UDP, unix.UDP_GRO, 1)
	}
	batch := receivedBatch{buffer: acquireScratchBuffer()}
	batch.size, batch.controlSize, batch.errno = transferMessage(unix.SYS_RECVMSG, descriptor, &batch.from, batch.buffer.bytes[:], c.control[:])
	if batch.errno == unix.EAGAIN {
		scratchBuffers.Put(batch.buffer)
		return false
	}
	batch.hasBufferSpace = c.hasBufferSpace(int(descriptor))
	c.batch = batch
	return true
}

// getReceiveBufferSize returns the size that the kernel granted to conn, or zero if that is unknown.
func getReceiveBufferSize(conn BatchConn) (size int) {
	if socket, ok := conn.(*offloadConn); ok {
		_ = socket.rawConn.Control(func(descriptor uintptr) {
			size, _ = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF)
		})
	}
	return size / 2 // Linux reports twice the requested size, to cover its bookkeeping.
}

func (c *offloadConn) getOverflowCount() uint64 { return c.overflows.overflowCount.Load() }
