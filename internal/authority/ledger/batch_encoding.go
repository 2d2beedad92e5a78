package ledger

import (
	"errors"
	"fmt"
	"slices"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/codec"
)

// datedBatch is the encoding, under epoch.Version3, of a batch in which a claim has WithdrawnAt.
type datedBatch[Undated any] struct {
	_     struct{} `cbor:",toarray"`
	Batch Undated
	// WithdrawalTimes holds the WithdrawnAt of each claim.
	WithdrawalTimes []int64
}

// extendedBatch is the encoding of every batch from epoch.Version4 on. Its lists hold the fields
// that Batch does not encode. Each is empty, or has one element per claim or vote.
type extendedBatch struct {
	Batch           Batch      `cbor:"1,keyasint"`
	WithdrawalTimes []int64    `cbor:"2,keyasint,omitempty"`
	RoundTrips      []uint8    `cbor:"3,keyasint,omitempty"`
	LongLeases      []bool     `cbor:"4,keyasint,omitempty"`
	Stalls          *StallVote `cbor:"5,keyasint,omitempty"`
}

// datedBatchHead starts a CBOR array of two elements.
const datedBatchHead = 0x82

// collectField returns the field of each of elements, or nil if all are zero.
func collectField[Element any, Value comparable](elements []Element, getField func(*Element) *Value) []Value {
	values := make([]Value, len(elements))
	for index := range elements {
		values[index] = *getField(&elements[index])
	}
	var zero Value
	if !slices.ContainsFunc(values, func(value Value) bool { return value != zero }) {
		return nil
	}
	return values
}

// restoreField reverses collectField.
func restoreField[Element, Value any](elements []Element, values []Value, getField func(*Element) *Value) error {
	if len(values) > 0 && len(values) != len(elements) {
		return fmt.Errorf("%w: batch has valueCount=%d for elementCount=%d", codec.ErrMalformed, len(values), len(elements))
	}
	for index, value := range values {
		*getField(&elements[index]) = value
	}
	return nil
}

func getWithdrawnAt(claim *Claim) *int64           { return &claim.WithdrawnAt }
func getHasLongLease(claim *Claim) *bool           { return &claim.HasLongLease }
func getRoundTrip(vote *rules.PresenceVote) *uint8 { return &vote.RoundTrip }

func (l *Ledger) encodeBatch(batch *Batch) []byte {
	withdrawalTimes := collectField(batch.Claims, getWithdrawnAt)
	switch {
	case l.Policy().HasVersion4():
		return codec.Encode(extendedBatch{
			Batch: *batch, WithdrawalTimes: withdrawalTimes, RoundTrips: collectField(batch.Presence, getRoundTrip), LongLeases: collectField(batch.Claims, getHasLongLease),
			Stalls: batch.Stalls,
		})
	case l.Policy().HasVersion3() && withdrawalTimes != nil:
		return codec.Encode(datedBatch[Batch]{Batch: *batch, WithdrawalTimes: withdrawalTimes})
	default:
		return codec.Encode(batch)
	}
}

// decodeBatch also accepts the encodings of earlier versions, because a batch can be in flight while a version activates.
func (l *Ledger) decodeBatch(encoded []byte, batch *Batch) error {
	if !l.Policy().HasVersion4() || codec.IsArray(encoded) {
		return decodeVersion3Batch(encoded, l.Policy().HasVersion3() && len(encoded) > 0 && encoded[0] == datedBatchHead, batch)
	}
	var extended extendedBatch
	if err := codec.Decode(encoded, &extended); err != nil {
		return err
	}
	*batch = extended.Batch
	batch.Stalls = extended.Stalls
	return errors.Join(
		restoreField(batch.Claims, extended.WithdrawalTimes, getWithdrawnAt),
		restoreField(batch.Claims, extended.LongLeases, getHasLongLease),
		restoreField(batch.Presence, extended.RoundTrips, getRoundTrip),
	)
}
