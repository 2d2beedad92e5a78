package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/quic-go/quic-go"
)

const (
	// applicationProtocol versions the stream format.
	applicationProtocol = "cohortnet/2"
	connectionIDLength  = 8
	// connectionIdleTimeout closes a connection without traffic. There are no keep-alives.
	connectionIdleTimeout = 20 * time.Second
	// streamTimeout bounds the transfer of one request and its response.
	streamTimeout           = time.Minute
	maxStreamsPerConnection = 256
	maxReceiveWindow        = 4 << 20
)

// quicStack is the QUIC implementation on an endpoint's socket.
type quicStack struct {
	conn      *quicPacketConn
	transport *quic.Transport
}

func startQUICStack(endpoint *Endpoint) (*quicStack, error) {
	conn := newQUICPacketConn(endpoint.scheduler)
	resetKey := quic.StatelessResetKey(sha256.Sum256(append([]byte("cohortnet/stateless-reset/"), endpoint.config.Secret...)))
	stack := &quicStack{conn: conn, transport: &quic.Transport{Conn: conn, ConnectionIDLength: connectionIDLength, StatelessResetKey: &resetKey}}
	if endpoint.config.Handler != nil {
		if err := startStreamServer(endpoint, stack); err != nil {
			return nil, errors.Join(fmt.Errorf("start QUIC listener: %w", err), stack.Close())
		}
	}
	return stack, nil
}

// Close ends all connections and leaves the socket open.
func (s *quicStack) Close() error { return errors.Join(s.conn.Close(), s.transport.Close()) }

func makeQUICConfig(maxIncomingStreams int64) *quic.Config {
	return &quic.Config{
		HandshakeIdleTimeout:       silenceTimeout,
		MaxIdleTimeout:             connectionIdleTimeout,
		MaxIncomingStreams:         maxIncomingStreams,
		MaxIncomingUniStreams:      -1,
		MaxStreamReceiveWindow:     maxReceiveWindow,
		MaxConnectionReceiveWindow: maxReceiveWindow,
		InitialPacketSize:          maxDatagramSize,
		DisablePathMTUDiscovery:    true,
	}
}

func makeTLSConfig(certificates ...tls.Certificate) *tls.Config {
	return &tls.Config{
		Certificates:           certificates,
		NextProtos:             []string{applicationProtocol},
		MinVersion:             tls.VersionTLS13,
		CurvePreferences:       []tls.CurveID{tls.X25519},
		SessionTicketsDisabled: true,
		InsecureSkipVerify:     true, //nolint:gosec // Messages authenticate themselves; TLS is present because QUIC requires it.
	}
}

// generateCertificate returns a self-signed certificate that identifies nobody.
func generateCertificate() (tls.Certificate, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return tls.Certificate{}, err
	}
	template := &x509.Certificate{}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey}, err
}
