package transport

import (
	"encoding/binary"
	"hash/crc32"
	"time"
)

// A datagram is a 32-byte header, one fragment of a message, and optional padding:
//
//	version(1) kind(1) fragmentIndex(1) burstLength(1) sequence(1) messageSize(3) checksum(4) timestamp(4) callID(8) token(8)
//
// Integers are big-endian. The version byte has its two high bits clear, which
// distinguishes it from the first byte of every QUIC packet (RFC 9000, section 17).
const (
	protocolVersion = 2
	quicHeaderBits  = 0xc0
	// lastFlag, in the kind byte, marks the last datagram of a transmission.
	lastFlag = 0x80
	// lookupFlag, in the kind byte, marks a request of ClassLookup or below. See LookupFilter.
	lookupFlag      = 0x40
	callIDOffset    = 16
	headerSize      = 32
	maxFragmentSize = 1200
	// maxDatagramSize fits the minimum IPv6 MTU of 1,280 bytes.
	maxDatagramSize = headerSize + maxFragmentSize
)

// Message size limits in bytes.
const (
	// MaxDatagramMessageSize is the largest message that travels without QUIC.
	MaxDatagramMessageSize = 64 << 10
	// MaxRequestSize is the largest request or one-way message.
	MaxRequestSize = 16 << 20
	// MaxResponseSize is the largest response.
	MaxResponseSize = 32 << 20
)

type packetKind uint8

// Kinds up to kindPoll travel from client to server, and those up to kindToken in the opposite direction.
const (
	kindRequest    packetKind = iota + 1
	kindOneWay                // A message that gets no response.
	kindPoll                  // Carries the set of response fragments that the client holds.
	kindResponse              // A fragment of the handler's result.
	kindProgress              // Carries the set of request fragments that the server holds.
	kindValidate              // The exchange continues only after a poll with the token.
	kindUseStream             // The response exceeds MaxDatagramMessageSize: fetch it over QUIC.
	kindOverloaded            // The request was shed. Carries the time until a retry.
	kindToken                 // Gives the sender of a one-way message a token.
	kindProbe                 // Asks any endpoint for an echo.
	kindEcho                  // Its timestamp is the time for which the probe was held.
)

func (k packetKind) isFromClient() bool { return k <= kindPoll }

// envelope holds the header fields that do not depend on the message.
type envelope struct {
	kind     packetKind
	isLookup bool
	// sequence numbers the bursts of a response. burstLength is the greatest number of fragments that
	// the client accepts in this burst, or zero for any, and in a response the actual number, or zero
	// if the fragment is repeated after a timeout.
	sequence, burstLength uint8
	// timestamp is the client's clock in microseconds. The server echoes the latest one plus the
	// time for which it has held it.
	timestamp uint32
	// callID is unpredictable, so that an off-path attacker cannot forge a reply.
	callID uint64
	// token is presented by the client and issued anew in every packet of the server.
	token uint64
}

// packet is a decoded datagram. fragment aliases the receive buffer.
type packet struct {
	envelope
	isLast        bool
	fragmentIndex int
	layout        fragmentLayout
	checksum      uint32 // CRC-32C of the whole message.
	fragment      []byte
}

func computeChecksum(message []byte) uint32 {
	return crc32.Checksum(message, crc32.MakeTable(crc32.Castagnoli))
}

func (p *packet) encodeHeader(datagram []byte) {
	datagram[0] = protocolVersion
	datagram[1] = byte(p.kind)
	if p.isLast {
		datagram[1] |= lastFlag
	}
	if p.isLookup {
		datagram[1] |= lookupFlag
	}
	datagram[2] = byte(p.fragmentIndex)
	datagram[3] = p.burstLength
	binary.BigEndian.PutUint32(datagram[4:], uint32(p.sequence)<<24|uint32(p.layout.messageSize))
	binary.BigEndian.PutUint32(datagram[8:], p.checksum)
	binary.BigEndian.PutUint32(datagram[12:], p.timestamp)
	binary.BigEndian.PutUint64(datagram[callIDOffset:], p.callID)
	binary.BigEndian.PutUint64(datagram[24:], p.token)
}

// decodePacket parses datagram without allocating, and reports whether it is well formed.
func decodePacket(datagram []byte) (p packet, ok bool) {
	if len(datagram) < headerSize || len(datagram) > maxDatagramSize || datagram[0] != protocolVersion {
		return p, false
	}
	p.kind = packetKind(datagram[1] &^ (lastFlag | lookupFlag))
	p.isLookup = datagram[1]&lookupFlag != 0
	p.isLast = datagram[1]&lastFlag != 0
	messageSize := binary.BigEndian.Uint32(datagram[4:]) & (1<<24 - 1)
	if p.kind < kindRequest || p.kind > kindEcho || messageSize > MaxDatagramMessageSize {
		return p, false
	}
	if (p.kind == kindPoll || p.kind == kindProgress) && messageSize != fragmentSetSize || p.kind == kindOverloaded && messageSize != retryAfterSize {
		return p, false
	}
	p.layout = computeLayout(int(messageSize))
	p.fragmentIndex = int(datagram[2])
	if p.fragmentIndex >= p.layout.totalCount || len(datagram) < p.layout.getDatagramSize() {
		return p, false
	}
	p.burstLength = datagram[3]
	p.sequence = datagram[4]
	p.checksum = binary.BigEndian.Uint32(datagram[8:])
	p.timestamp = binary.BigEndian.Uint32(datagram[12:])
	p.callID = binary.BigEndian.Uint64(datagram[callIDOffset:])
	p.token = binary.BigEndian.Uint64(datagram[24:])
	p.fragment = datagram[headerSize:p.layout.getDatagramSize()]
	return p, true
}

// retryAfterSize is the size of a delay in milliseconds.
const retryAfterSize = 2

func encodeRetryAfter(delay time.Duration) []byte {
	return binary.BigEndian.AppendUint16(nil, uint16(delay.Milliseconds()))
}

func decodeRetryAfter(encoded []byte) time.Duration {
	return min(time.Duration(binary.BigEndian.Uint16(encoded))*time.Millisecond, MaxRetryAfter)
}
