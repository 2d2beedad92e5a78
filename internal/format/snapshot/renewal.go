package snapshot

import (
	"bytes"
	"crypto/ed25519"

	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// minPrefixLength bytes of a position distinguish it from all others, unless their providers searched for a collision.
const minPrefixLength = 4

// Renewal stands for an entry that differs from its provider's previous one only in issue time and
// signature. It has a third of the length of a typical record.
type Renewal struct {
	_ struct{} `cbor:",toarray"`
	// PositionPrefix identifies the previous entry within its shard.
	PositionPrefix []byte
	IssuedAt       int64
	Signature      [ed25519.SignatureSize]byte
}

func newRenewal(positionPrefix []byte, r record.Record) Renewal {
	return Renewal{PositionPrefix: positionPrefix, IssuedAt: r.IssuedAt(), Signature: [ed25519.SignatureSize]byte(r.Signature())}
}

func (r Renewal) getLength() int { return renewalLength + len(r.PositionPrefix) - minPrefixLength }

func (r Renewal) getPosition() (position merkle.Key) {
	copy(position[:], r.PositionPrefix)
	return position
}

// findPositionPrefix returns the shortest Renewal.PositionPrefix that identifies the entry of s at position.
func (s Shard) findPositionPrefix(position merkle.Key) []byte {
	leaf, length := s.GetNearest(position), minPrefixLength
	for s.GetNearest(Renewal{PositionPrefix: position[:length]}.getPosition()) != leaf {
		length++
	}
	return position[:length]
}

// expandRenewal returns the unverified entry that renewal stands for in s.
func (s Shard) expandRenewal(renewal Renewal, isWithdrawal bool) (Entry, bool) {
	previous := s.GetNearest(renewal.getPosition())
	if previous == nil || !bytes.HasPrefix(previous.Key[:], renewal.PositionPrefix) {
		return Entry{}, false
	}
	renewed, err := previous.Value.Record.Renew(renewal.IssuedAt, renewal.Signature)
	if err == nil && isWithdrawal {
		renewed = renewed.ConvertToWithdrawal()
	}
	return Entry{Record: renewed, Grant: previous.Value.Grant}, err == nil
}
