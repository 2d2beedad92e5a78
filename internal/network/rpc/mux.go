package rpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/transport"
)

// malformedCost is billed for a request that no honest peer sends.
const malformedCost = 10 * time.Millisecond

type route struct {
	profile     transport.RequestProfile
	writePrefix []byte
	serve       func(ctx context.Context, from netip.AddrPort, frame []byte) ([]byte, error)
}

// Mux dispatches the requests of one network by kind. It is safe for concurrent use.
type Mux struct {
	preamble       preamble
	routes         [256]atomic.Pointer[route]
	malformedCount atomic.Uint64
}

// NewMux returns a mux without handlers for the network with networkID.
func NewMux(networkID record.NetworkID) *Mux { return &Mux{preamble: newPreamble(networkID)} }

// MalformedCount returns the number of requests that were refused as malformed.
func (m *Mux) MalformedCount() uint64 { return m.malformedCount.Load() }

// GetProfile is a transport.Config.GetProfile. A request without a handler gets its error as a lookup.
func (m *Mux) GetProfile(prefix []byte) transport.RequestProfile {
	if found := m.findRoute(prefix); found != nil {
		profile := found.profile
		if !bytes.HasPrefix(prefix[headerLength:], found.writePrefix) {
			profile.IsExpendable = true
		}
		return profile
	}
	return transport.RequestProfile{Cost: defaultCost, MaxSize: transport.MaxDatagramMessageSize}
}

// Serve is a transport.Handler.
func (m *Mux) Serve(ctx context.Context, from netip.AddrPort, frame []byte) []byte {
	response, err := m.dispatchRequest(ctx, from, frame)
	if err == nil {
		return response
	}
	if errors.Is(err, codec.ErrMalformed) {
		m.malformedCount.Add(1)
		transport.Charge(ctx, malformedCost)
	}
	return EncodeError(err)
}

func (m *Mux) findRoute(frame []byte) *route {
	if len(frame) < headerLength || preamble(frame) != m.preamble {
		return nil
	}
	return m.routes[frame[preambleLength]].Load()
}

func (m *Mux) dispatchRequest(ctx context.Context, from netip.AddrPort, frame []byte) ([]byte, error) {
	switch found := m.findRoute(frame); {
	case found != nil:
		return found.serve(ctx, from, frame)
	case len(frame) < headerLength || frame[0] != Version:
		return nil, fmt.Errorf("%w: expected a request of wire version %d", codec.ErrMalformed, Version)
	case preamble(frame) != m.preamble:
		return nil, ErrWrongNetwork
	default:
		return nil, fmt.Errorf("%w: no handler for kind=%d", ErrUnavailable, frame[preambleLength])
	}
}
