package message

import (
	"errors"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
)

// Announcement tells one peer of a header. Seats and Replicas are unverified hints, which the
// receiver checks against the descriptors.
type Announcement struct {
	Generation uint64
	// At most one of Header and Difference is sent, and neither if the peer should already have the header of Generation.
	Header     *epoch.SignedHeader
	Difference *epoch.HeaderDifference
	// Seats holds the indexes of the cohorts in which the peer has a seat.
	Seats    []int
	Replicas []ReplicaSlot
}

// encodedAnnouncement has the encoding of protocol version 2, unless it holds a difference.
type encodedAnnouncement struct {
	_          struct{} `cbor:",toarray"`
	Generation uint64
	Update     *epoch.HeaderUpdate
	Seats      []int
	Replicas   []ReplicaSlot
}

// MarshalCBOR implements cbor.Marshaler.
func (a *Announcement) MarshalCBOR() ([]byte, error) {
	encoded := encodedAnnouncement{Generation: a.Generation, Seats: a.Seats, Replicas: a.Replicas}
	if a.Header != nil || a.Difference != nil {
		encoded.Update = &epoch.HeaderUpdate{Whole: a.Header, Difference: a.Difference}
	}
	return codec.Encode(&encoded), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (a *Announcement) UnmarshalCBOR(data []byte) error {
	var encoded encodedAnnouncement
	if err := codec.Decode(data, &encoded); err != nil {
		return err
	}
	*a = Announcement{Generation: encoded.Generation, Seats: encoded.Seats, Replicas: encoded.Replicas}
	if encoded.Update == nil {
		return nil
	}
	if encoded.Update.Proof != nil {
		return errors.New("announcement has a header proof, expected a header or a difference")
	}
	a.Header, a.Difference = encoded.Update.Whole, encoded.Update.Difference
	return nil
}
