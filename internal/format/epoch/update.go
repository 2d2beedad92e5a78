package epoch

import (
	"fmt"

	"example.com/cohortnet/internal/format/codec"
)

// HeaderUpdate is a header in the form that its receiver has asked for. Exactly one field is set.
// Whole is encoded as a SignedHeader, which every release decodes.
type HeaderUpdate struct {
	Whole      *SignedHeader     `cbor:"-"`
	Proof      *HeaderProof      `cbor:"1,keyasint,omitempty"`
	Difference *HeaderDifference `cbor:"2,keyasint,omitempty"`
}

// headerUpdateFields is HeaderUpdate without its CBOR methods.
type headerUpdateFields HeaderUpdate

// MarshalCBOR implements cbor.Marshaler.
func (u *HeaderUpdate) MarshalCBOR() ([]byte, error) {
	if u.Whole != nil {
		return codec.Encode(u.Whole), nil
	}
	return codec.Encode((*headerUpdateFields)(u)), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (u *HeaderUpdate) UnmarshalCBOR(data []byte) error {
	if *u = (HeaderUpdate{}); codec.IsArray(data) {
		u.Whole = new(SignedHeader)
		return codec.Decode(data, u.Whole)
	}
	if err := codec.Decode(data, (*headerUpdateFields)(u)); err != nil {
		return err
	}
	if (u.Proof == nil) == (u.Difference == nil) {
		return fmt.Errorf("header update has hasProof=%t, hasDifference=%t, expected exactly one", u.Proof != nil, u.Difference != nil)
	}
	return nil
}

// GetGeneration returns the generation that u claims.
func (u *HeaderUpdate) GetGeneration() uint64 {
	switch {
	case u.Proof != nil:
		return u.Proof.Core.Generation
	case u.Difference != nil:
		return u.Difference.Generation
	}
	return u.Whole.Header.Generation
}
