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
)

// Methods that only authorities answer.
var (
	Introduce = Method[message.IntroductionRequest, message.IntroductionResponse]{
		Kind: 43, Name: "introduce", MaxRequestLength: 1 << 10, MaxResponseLength: 4 << 10, Cost: 10 * time.Microsecond, IsShort: true,
	}
	// ProveTime waits for the signatures of other authorities.
	ProveTime = Method[message.TimeProofRequest, message.TimeProof]{
		Kind: 44, Name: "prove-time", MaxRequestLength: 1 << 10, MaxResponseLength: 4 << 10, Cost: 10 * time.Microsecond,
	}
)
