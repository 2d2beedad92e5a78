package message

import (
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

const (
	// MaxIntroducedCount bounds Introduction.Servers. It covers five regions three times, and each server
	// takes 0.1 Mbit/s of an authority's uplink at 1,500 new seekers per second.
	MaxIntroducedCount = 16
	// RoundTripUnit is the unit of Introduction.RoundTrips.
	RoundTripUnit = 4 * time.Millisecond
)

// IntroductionRequest asks an authority for its time and for servers of Topic. Receivers of it and of an
// Introduction ignore unknown keys, so a release can add fields.
type IntroductionRequest struct {
	Time  TimestampRequest `cbor:"1,keyasint"`
	Topic record.TopicID   `cbor:"2,keyasint"`
	// Padding lets a client without an address token receive the response.
	Padding []byte `cbor:"3,keyasint,omitempty"`
}

// Introduction is all that a first lookup takes from an authority. Only Time is signed. The other fields are
// hints, and are empty while the authority has no header.
type Introduction struct {
	Time TimestampResponse `cbor:"1,keyasint"`
	// Generation is the oldest one whose header lists all the cohorts that hold the topic.
	Generation uint64 `cbor:"2,keyasint,omitempty"`
	// Servers is a sample of the topic's replicas, or of its members if ReplicaCount is 0.
	Servers epoch.AddressList `cbor:"3,keyasint,omitempty"`
	// RoundTrips[i] is the round trip from the authority to Servers[i] or its region, or 0 if that is unknown.
	RoundTrips []uint8 `cbor:"4,keyasint,omitempty"`
	// ReplicaCount is as in Referrals.
	ReplicaCount uint16 `cbor:"5,keyasint,omitempty"`
	// ShardCount is the number of the topic's leaf shards, from which the size of its snapshot follows.
	ShardCount uint16 `cbor:"6,keyasint,omitempty"`
	// HasVersion4 is that method of the header that serves the topic.
	HasVersion4 bool `cbor:"7,keyasint,omitempty"`
	// AllTopicsGeneration is Generation for all topics together.
	AllTopicsGeneration uint64 `cbor:"8,keyasint,omitempty"`
	// ChainDigest is epoch.ComputeChainDigest for the replacements in the authority's latest header.
	ChainDigest []byte `cbor:"9,keyasint,omitempty"`
}
