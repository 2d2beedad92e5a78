package epoch

import (
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// headerVersion1 is the encoding of the headers in proofs, receipts, snapshots and data directories
// of protocol version 1. Each such header created all of its cohorts.
type headerVersion1 struct {
	_             struct{} `cbor:",toarray"`
	Network       record.NetworkID
	Generation    uint64
	Epoch         uint64
	ActivatesAt   int64
	ExpiresAt     int64
	Seed          [32]byte
	RosterSize    int
	Descriptors   []merkle.Hash
	Layout        layoutVersion1
	TicketSigners []record.PublicKey
	Replacements  []Replacement
}

type layoutVersion1 struct {
	_           struct{} `cbor:",toarray"`
	CohortCount int
	Splits      []ShardID
}

// IsVersion1 reports whether h has protocol version 1. Such a header has no Parameters, and its
// Cohorts have no Size, AggregateKey or SeatKeyRoot.
func (h *Header) IsVersion1() bool { return h.ProtocolVersion == 1 }

func convertToVersion1(h *Header) *headerVersion1 {
	converted := &headerVersion1{
		Network: h.Network, Generation: h.Generation, Epoch: h.Epoch, ActivatesAt: h.ActivatesAt, ExpiresAt: h.ExpiresAt,
		Seed: h.Seed, RosterSize: h.RosterSize, TicketSigners: h.TicketSigners, Replacements: h.Replacements,
		Layout: layoutVersion1{CohortCount: h.Layout.CohortCount, Splits: h.Layout.Splits},
	}
	for index := range h.Cohorts {
		converted.Descriptors = append(converted.Descriptors, h.Cohorts[index].Descriptor)
	}
	return converted
}

func (h *Header) decodeVersion1(data []byte) error {
	var v headerVersion1
	if err := codec.Decode(data, &v); err != nil {
		return err
	}
	*h = Header{
		ProtocolVersion: 1, Network: v.Network, Generation: v.Generation, Epoch: v.Epoch, ActivatesAt: v.ActivatesAt, ExpiresAt: v.ExpiresAt,
		Seed: v.Seed, RosterSize: v.RosterSize, TicketSigners: v.TicketSigners, Replacements: v.Replacements,
		Layout: Layout{CohortCount: v.Layout.CohortCount, Splits: v.Layout.Splits},
	}
	for _, digest := range v.Descriptors {
		h.Cohorts = append(h.Cohorts, CohortInfo{
			Generation: v.Generation, ActivatesAt: v.ActivatesAt, ExpiresAt: v.ExpiresAt,
			Term: Term{Generation: v.Generation, EndsAt: v.ExpiresAt}, Descriptor: digest,
		})
	}
	return nil
}
