package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/quic-go/quic-go"
)

// Each direction of a QUIC stream carries one message:
//
//	kind(1) callID(8) bodySize(4) body(bodySize)
const (
	streamHeaderSize = 13
	// initialReadSize is the most memory that a header alone can make the reader allocate.
	initialReadSize = 32 << 10
)

// Error codes with which a stream is reset.
const (
	codeCanceled quic.StreamErrorCode = iota
	codeOverloaded
	codeTooLarge
)

type streamMessage struct {
	kind packetKind
	// callID names the datagram exchange, if any, that already holds the response to this request.
	callID uint64
	body   []byte
}

// writeStreamMessage writes message and closes the sending direction of stream.
func writeStreamMessage(stream io.WriteCloser, message streamMessage) error {
	// The header shares a write, and so a packet, with the start of the body.
	prefixSize := min(len(message.body), maxFragmentSize)
	prefix := append(make([]byte, 0, streamHeaderSize+prefixSize), byte(message.kind))
	prefix = binary.BigEndian.AppendUint64(prefix, message.callID)
	prefix = binary.BigEndian.AppendUint32(prefix, uint32(len(message.body)))
	prefix = append(prefix, message.body[:prefixSize]...)
	for _, part := range [][]byte{prefix, message.body[prefixSize:]} {
		if _, err := stream.Write(part); err != nil {
			return err
		}
	}
	return stream.Close()
}

// readStreamPrefix reads a message up to the first ProfilePrefixSize bytes of its body, and returns the size of the whole body.
func readStreamPrefix(stream io.Reader) (message streamMessage, bodySize int, err error) {
	var header [streamHeaderSize]byte
	if _, err := io.ReadFull(stream, header[:]); err != nil {
		return message, 0, err
	}
	bodySize = int(min(binary.BigEndian.Uint32(header[9:]), math.MaxInt32))
	message = streamMessage{packetKind(header[0]), binary.BigEndian.Uint64(header[1:]), make([]byte, min(bodySize, ProfilePrefixSize))}
	_, err = io.ReadFull(stream, message.body)
	return message, bodySize, err
}

// readStreamBody extends body to bodySize bytes, unless that exceeds sizeLimit. The buffer
// grows with the data received, and reserveMemory may reject each growth.
func readStreamBody(stream io.Reader, body []byte, bodySize, sizeLimit int, reserveMemory func(size int) bool) ([]byte, error) {
	if bodySize > sizeLimit {
		return nil, fmt.Errorf("%w: size=%d, limit=%d", ErrMessageTooLarge, bodySize, sizeLimit)
	}
	for offset := len(body); offset < bodySize; offset = len(body) {
		growth := min(bodySize-offset, max(3*offset, initialReadSize))
		if !reserveMemory(growth) {
			return nil, ErrOverloaded
		}
		body = slices.Grow(body, growth)[:offset+growth]
		if _, err := io.ReadFull(stream, body[offset:]); err != nil {
			return nil, err
		}
	}
	return body, nil
}
