package transport

import (
	"context"
	"io"
	"net/netip"
)

// OpenStalledStream sends the first byte of a stream request and nothing more.
func (e *Endpoint) OpenStalledStream(ctx context.Context, to netip.AddrPort) (io.Reader, error) {
	cached, err := e.connections.acquireConnection(to)
	if err != nil {
		return nil, err
	}
	connection, err := cached.waitForDial(ctx)
	if err != nil {
		return nil, err
	}
	stream, err := connection.OpenStream()
	if err == nil {
		_, err = stream.Write([]byte{byte(kindRequest)})
	}
	return stream, err
}

// IsProbe reports whether datagram is a probe or its echo.
func IsProbe(datagram []byte) bool {
	p, ok := decodePacket(datagram)
	return ok && p.kind >= kindProbe
}

// SetConnectionCapacity lowers the limit on outbound QUIC connections before the first call.
func (e *Endpoint) SetConnectionCapacity(capacity int) { e.connections.capacity = capacity }
