package rpc

import (
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/transport"
)

// Methods that every serving peer answers.
var (
	Resolve      = Method[message.ResolveRequest, message.ResolveResponse]{Kind: 40, Name: "resolve", MaxRequestLength: 16 << 10, Class: transport.ClassReplication, IsShort: true}
	GetTimestamp = Method[message.TimestampRequest, message.TimestampResponse]{Kind: 41, Name: "get-timestamp", MaxRequestLength: 32, Class: transport.ClassReplication, Cost: 30 * time.Microsecond, IsShort: true}
	// ObserveAddress returns the source address of the request, unverified.
	ObserveAddress = Method[Empty, netip.AddrPort]{Kind: 42, Name: "observe-address", MaxRequestLength: 8, IsShort: true}
	// GetBoundedTimestamp replaces GetTimestamp for members.
	GetBoundedTimestamp = Method[message.TimestampRequest, message.BoundedTimestampResponse]{
		Kind: 43, Name: "get-bounded-timestamp", MaxRequestLength: 32, Class: transport.ClassReplication, Cost: 30 * time.Microsecond, IsShort: true,
	}
)

// Introduce replaces GetTimestamp in a first lookup. Only authorities answer it.
var Introduce = Method[message.IntroductionRequest, message.Introduction]{
	Kind: 120, Name: "introduce", MaxRequestLength: 1 << 10, Class: transport.ClassReplication, Cost: 40 * time.Microsecond, IsShort: true,
}
