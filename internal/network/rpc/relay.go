package rpc

import (
	"context"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/transport"
)

// Limits on relayed frames, in bytes.
const (
	MaxRelayedRequestLength  = 50 << 10
	MaxRelayedResponseLength = defaultMaxResponseLength
	relayOverheadLength      = 64
)

// Methods for hosts that lack the network's IP version.
var (
	Relay = Method[message.RelayRequest, message.RelayResponse]{
		Kind: 52, Name: "relay", Class: transport.ClassRecords, Cost: 500 * time.Microsecond,
		MaxRequestLength: MaxRelayedRequestLength + relayOverheadLength, MaxResponseLength: MaxRelayedResponseLength + relayOverheadLength,
	}
	// AttestResponse wraps Submit or GetRelayAddress, so that a relay cannot forge the response.
	AttestResponse = Method[message.AttestedRequest, message.AttestedResponse]{
		Kind: 53, Name: "attest-response", MaxRequestLength: Submit.MaxRequestLength + relayOverheadLength, Class: Submit.Class, Cost: Submit.Cost + defaultCost,
		IsWrite: true,
	}
	// GetRelayAddress returns a serving peer's address of the IP version that the network does not use.
	GetRelayAddress = Method[Empty, netip.AddrPort]{Kind: 54, Name: "get-relay-address", MaxRequestLength: 8, Cost: 500 * time.Microsecond}
)

// ValidateRequest returns an error unless frame is a well-formed request for m in the network of client.
func (m Method[Request, Response]) ValidateRequest(client *Client, frame []byte) error {
	if _, err := m.DecodeRequest(frame); err != nil {
		return err
	}
	if preamble(frame) != client.preamble {
		return ErrWrongNetwork
	}
	return nil
}

// IsSuccess reports whether frame is a response without an error.
func IsSuccess(frame []byte) bool { return len(frame) > 0 && frame[0] == statusOK }

// ForwardFrame sends another host's request frame, below the priority of the peer's own writes and replication.
func (c *Client) ForwardFrame(ctx context.Context, to netip.AddrPort, frame []byte) ([]byte, error) {
	return c.network.Call(transport.WithCallProfile(ctx, Relay.Class, MaxRelayedResponseLength), to, frame)
}
