package rpc

import (
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/transport"
)

// Methods between seats. Package seat defines their meaning.
var (
	// SeatMessage is sent one-way inside a cohort.
	SeatMessage = Method[message.Envelope, Empty]{
		Kind: 19, Name: "seat-message", MaxRequestLength: message.MaxEnvelopeLength, Class: transport.ClassRound, Cost: 500 * time.Microsecond, IsShort: true,
	}
	// SeatFetch returns a certificate or certified batches.
	SeatFetch = Method[message.FetchRequest, message.FetchResponse]{
		Kind: 20, Name: "seat-fetch", MaxRequestLength: 256, Class: transport.ClassRound, IsShort: true,
	}
	// SeatTransfer carries the requests for which IsBulk is true.
	SeatTransfer = Method[message.FetchRequest, message.FetchResponse]{
		Kind: 21, Name: "seat-transfer", MaxRequestLength: message.MaxFetchRequestLength, Class: transport.ClassTransfer, Cost: time.Millisecond,
	}
)
