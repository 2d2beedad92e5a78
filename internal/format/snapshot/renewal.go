package snapshot

import (
	"crypto/ed25519"

	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// Renewal stands for an entry that differs from its provider's previous one only in issue time and
// signature. It has a third of the length of a typical record.
type Renewal struct {
	_ struct{} `cbor:",toarray"`
	// PositionPrefix identifies the previous entry within its shard.
	PositionPrefix [4]byte
	IssuedAt       int64
	Signature      [ed25519.SignatureSize]byte
}

func newRenewal(position merkle.Key, r record.Record) Renewal {
	return Renewal{PositionPrefix: [4]byte(position[:]), IssuedAt: r.IssuedAt(), Signature: [ed25519.SignatureSize]byte(r.Signature())}
}

func (r Renewal) getPosition() (position merkle.Key) {
	copy(position[:], r.PositionPrefix[:])
	return position
}

// expandRenewal returns the unverified entry that renewal stands for in s.
func (s Shard) expandRenewal(renewal Renewal) (Entry, bool) {
	previous := s.GetNearest(renewal.getPosition())
	if previous == nil || [4]byte(previous.Key[:]) != renewal.PositionPrefix {
		return Entry{}, false
	}
	renewed, err := previous.Value.Record.Renew(renewal.IssuedAt, renewal.Signature)
	return Entry{Record: renewed, Grant: previous.Value.Grant}, err == nil
}
