package certificate

import (
	"errors"
	"fmt"
	"math/bits"
	"sync/atomic"
)

// Verification failures.
var (
	ErrInvalidSignature = errors.New("invalid BLS signature")
	ErrNoQuorum         = errors.New("too few signers")
)

// ComputeQuorumSize returns the smallest count above two thirds of memberCount. Two such quorums
// share more than a third of the members, and therefore an honest one.
func ComputeQuorumSize(memberCount int) int { return 2*memberCount/3 + 1 }

// ComputeFaultLimit returns f, the largest count below one third of memberCount.
func ComputeFaultLimit(memberCount int) int { return (memberCount - 1) / 3 }

// Bitmap is a set of seats. Seat i is bit i%8 of byte i/8.
type Bitmap []byte

// NewBitmap returns the empty set for seatCount seats.
func NewBitmap(seatCount int) Bitmap { return make(Bitmap, (seatCount+7)/8) }

// Add inserts seat.
func (b Bitmap) Add(seat int) { b[seat/8] |= 1 << (seat % 8) }

// Contains reports whether seat is in the set.
func (b Bitmap) Contains(seat int) bool { return seat/8 < len(b) && b[seat/8]&(1<<(seat%8)) != 0 }

// Count returns the number of seats in the set.
func (b Bitmap) Count() (count int) {
	for _, octet := range b {
		count += bits.OnesCount8(octet)
	}
	return count
}

// Multisignature is the sum of the signers' signatures of one message.
type Multisignature struct {
	_         struct{} `cbor:",toarray"`
	Signers   Bitmap
	Signature Signature
}

// AggregateKeys returns the sum of keys.
func AggregateKeys(keys []PublicKey) (PublicKey, error) {
	set := NewKeySet(keys, PublicKey{})
	points := make([]*g2Point, len(keys))
	for seat := range keys {
		point, err := set.getPoint(seat)
		if err != nil {
			return PublicKey{}, err
		}
		points[seat] = point
	}
	return sumG2(points, nil).Compress(), nil
}

// KeySet verifies the multisignatures of one cohort. It decompresses only the keys of
// the signers or of the other members, whichever are fewer, and each once.
// It also remembers its last valid claims, because one peer meets a certificate in several roles.
// It is safe for concurrent use.
type KeySet struct {
	keys         []PublicKey
	aggregateKey PublicKey
	points       []atomic.Pointer[g2Point] // one per seat, then the aggregate key
	valid        recentClaims
}

// NewKeySet returns the set of keys, indexed by seat, and retains the slice. The caller vouches
// for every proof of possession and for aggregateKey being the sum of keys.
func NewKeySet(keys []PublicKey, aggregateKey PublicKey) *KeySet {
	return &KeySet{keys: keys, aggregateKey: aggregateKey, points: make([]atomic.Pointer[g2Point], len(keys)+1)}
}

// NewPartialKeySet returns a set of seatCount keys that knows only their sum until AddKeys supplies them.
func NewPartialKeySet(seatCount int, aggregateKey PublicKey) *KeySet {
	return &KeySet{aggregateKey: aggregateKey, points: make([]atomic.Pointer[g2Point], seatCount+1)}
}

// SeatCount returns the number of keys.
func (s *KeySet) SeatCount() int { return len(s.points) - 1 }

// QuorumSize returns the number of signers that a certificate needs.
func (s *KeySet) QuorumSize() int { return ComputeQuorumSize(s.SeatCount()) }

// getKey returns the zero key, which is no curve point, for a seat of a partial set.
func (s *KeySet) getKey(index int) PublicKey {
	switch {
	case index < len(s.keys):
		return s.keys[index]
	case index == s.SeatCount():
		return s.aggregateKey
	}
	return PublicKey{}
}

func (s *KeySet) getPoint(index int) (*g2Point, error) {
	if point := s.points[index].Load(); point != nil {
		return point, nil
	}
	point := decodeG2(s.getKey(index))
	if point == nil {
		return nil, fmt.Errorf("%w: key at index=%d is missing or not a curve point", ErrInvalidSignature, index)
	}
	s.points[index].Store(point)
	return point, nil
}

// Claim states that at least MinSignerCount members of Keys signed Message.
type Claim struct {
	Keys           *KeySet
	Message        []byte
	Multisignature Multisignature
	MinSignerCount int
}

func (c Claim) checkSigners() error {
	signers, seatCount := c.Multisignature.Signers, c.Keys.SeatCount()
	if len(signers) != (seatCount+7)/8 || seatCount%8 != 0 && signers[seatCount/8]>>(seatCount%8) != 0 {
		return fmt.Errorf("%w: signer bitmap does not match seatCount=%d", ErrInvalidSignature, seatCount)
	}
	if count := signers.Count(); count < max(c.MinSignerCount, 1) {
		return fmt.Errorf("%w: signerCount=%d, quorumSize=%d", ErrNoQuorum, count, c.MinSignerCount)
	}
	return nil
}

// sumSignerKeys adds the keys of a minority, such as the signers of one flag value. For a majority,
// and in a partial set, it subtracts the other members from the aggregate key.
func (c Claim) sumSignerKeys() (*g2Point, error) {
	signers, seatCount := c.Multisignature.Signers, c.Keys.SeatCount()
	addsSigners := len(c.Keys.keys) > 0 && 2*signers.Count() < seatCount
	points := make([]*g2Point, 0, seatCount/2)
	for seat := range seatCount {
		if signers.Contains(seat) == addsSigners {
			point, err := c.Keys.getPoint(seat)
			if err != nil {
				return nil, err
			}
			points = append(points, point)
		}
	}
	if addsSigners {
		return sumG2(points, nil), nil
	}
	aggregateKey, err := c.Keys.getPoint(seatCount)
	if err != nil {
		return nil, err
	}
	return sumG2([]*g2Point{aggregateKey}, points), nil
}

// Verify checks all claims in one batch. An error does not identify the invalid claim.
func Verify(claims ...Claim) error {
	var equations []equation
	var unverified []Claim
	for _, claim := range claims {
		if err := claim.checkSigners(); err != nil {
			return err
		}
		if claim.Keys.valid.containsClaim(claim) {
			continue
		}
		key, err := claim.sumSignerKeys()
		if err != nil {
			return err
		}
		built := equation{hashMessage(claim.Message, signatureDomain), claim.Multisignature.Signature.decompress(), key}
		equations, unverified = append(equations, built), append(unverified, claim)
	}
	if len(equations) > 0 && !checkEquations(equations...) {
		return fmt.Errorf("%w in a batch of %d", ErrInvalidSignature, len(claims))
	}
	for _, claim := range unverified {
		claim.Keys.valid.addClaim(claim, claim.Multisignature.Signature)
	}
	return nil
}
