package transport

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// maxControlSize holds the control messages of one batch: segment size, timestamp, drop count, and packet information of both families.
const maxControlSize = 152

// enableControlMessages requests arrival times, drop counts and, on a wildcard socket, local addresses.
func enableControlMessages(descriptor int, boundAddress netip.Addr) {
	// Without an option, batchMetadata keeps its default.
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMP_NEW, 1)
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RXQ_OVFL, 1)
	if boundAddress.IsUnspecified() { // A dual-stack socket needs both.
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
	}
}

// batchMetadata is the content of a received batch's control messages.
type batchMetadata struct {
	datagramSize int
	arrivedAt    time.Time
	localAddress netip.Addr
	dropCount    uint32
}

// decodeControl overwrites the fields for which control has a message. arrivedAt must hold the current time.
func (m *batchMetadata) decodeControl(control []byte) {
	for len(control) >= unix.CmsgLen(4) {
		header, data, remainder, err := unix.ParseOneSocketControlMessage(control)
		switch {
		case err != nil:
			return
		case header.Level == unix.IPPROTO_UDP && header.Type == unix.UDP_GRO && len(data) >= 4:
			m.datagramSize = int(binary.NativeEndian.Uint32(data))
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SO_TIMESTAMP_NEW && len(data) >= 16:
			wallTime := time.Unix(int64(binary.NativeEndian.Uint64(data)), 1000*int64(binary.NativeEndian.Uint64(data[8:])))
			m.arrivedAt = m.arrivedAt.Add(min(0, wallTime.Sub(m.arrivedAt))) // Keeps the monotonic reading.
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SO_RXQ_OVFL && len(data) >= 4:
			m.dropCount = binary.NativeEndian.Uint32(data)
		case header.Level == unix.IPPROTO_IP && header.Type == unix.IP_PKTINFO && len(data) >= unix.SizeofInet4Pktinfo:
			m.localAddress = netip.AddrFrom4([4]byte(data[4:])) // ipi_spec_dst
		case header.Level == unix.IPPROTO_IPV6 && header.Type == unix.IPV6_PKTINFO && len(data) >= unix.SizeofInet6Pktinfo:
			if address := netip.AddrFrom16([16]byte(data)); !address.Is4In6() {
				m.localAddress = address
			}
		}
		control = remainder
	}
}

// encodeSourceControl returns the control message that selects a source address, or nil if source is invalid.
func encodeSourceControl(source netip.Addr) []byte {
	switch {
	case source.Is4():
		return unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: source.As4()})
	case source.Is6():
		return unix.PktInfo6(&unix.Inet6Pktinfo{Addr: source.As16()})
	default:
		return nil
	}
}

// appendSegmentControl appends the UDP_SEGMENT control message: a struct cmsghdr, whose
// length field has the size of a pointer, followed by datagramSize.
func appendSegmentControl(control []byte, datagramSize int) []byte {
	end := len(control) + unix.CmsgSpace(2)
	control = slices.Grow(control, unix.CmsgSpace(2))
	if unix.SizeofPtr == 8 {
		control = binary.NativeEndian.AppendUint64(control, uint64(unix.CmsgLen(2)))
	} else {
		control = binary.NativeEndian.AppendUint32(control, uint32(unix.CmsgLen(2)))
	}
	control = binary.NativeEndian.AppendUint32(control, unix.IPPROTO_UDP)
	control = binary.NativeEndian.AppendUint32(control, unix.UDP_SEGMENT)
	return binary.NativeEndian.AppendUint16(control, uint16(datagramSize))[:end]
}
