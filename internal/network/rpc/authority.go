package rpc

import (
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/transport"
)

// ReportHeader shows an authority a header that its ledger may lack.
var ReportHeader = Method[epoch.SignedHeader, Empty]{
	Kind: 72, Name: "report-header", MaxRequestLength: 512 << 10, Class: transport.ClassReplication, Cost: 500 * time.Microsecond,
}

// HasHeader asks an authority whether its ledger has issued a header, which then needs no ReportHeader.
var HasHeader = Method[message.HeaderID, bool]{Kind: 160, Name: "has-header", MaxRequestLength: 64, Class: transport.ClassReplication}

// Methods with which an authority catches up when the blocks that it lacks have been pruned.
var (
	GetLedgerOffer = Method[Empty, message.LedgerOfferResponse]{
		Kind: 70, Name: "get-ledger-offer", MaxRequestLength: 8, Class: transport.ClassControl,
	}
	GetLedgerChunk = Method[message.LedgerChunkRequest, []byte]{
		Kind: 71, Name: "get-ledger-chunk", MaxRequestLength: 256, MaxResponseLength: 2 << 20, Class: transport.ClassReplication, Cost: 10 * time.Millisecond,
	}
)
