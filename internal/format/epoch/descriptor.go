package epoch

import (
	"crypto/sha256"
	"fmt"
	"net/netip"
	"slices"
	"sync"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// Member is the holder of one seat.
type Member struct {
	_           struct{} `cbor:",toarray"`
	Address     netip.AddrPort
	IdentityKey record.PublicKey
	SeatKey     certificate.PublicKey
}

// Descriptor lists one cohort's members, by seat. Epoch is the one in which they were drawn.
type Descriptor struct {
	_            struct{} `cbor:",toarray"`
	Epoch        uint64
	Index        int
	Members      MemberList
	AggregateKey certificate.PublicKey
	// Replicas is the ordered pool of untrusted peers that can serve topics rooted at this cohort.
	Replicas AddressList
}

// Cohort is a descriptor prepared for verifying certificates. It is safe for concurrent use.
type Cohort struct {
	Descriptor
	// Digest is the hash of the encoded descriptor.
	Digest merkle.Hash
	Keys   *certificate.KeySet

	getSeatKeyTree func() merkle.Tree[struct{}]
}

// HashDescriptor returns CohortInfo.Descriptor for the codec encoding of a descriptor.
func HashDescriptor(encoded []byte) merkle.Hash { return sha256.Sum256(encoded) }

// VerifyDescriptor checks that encoded is the descriptor that h lists at index, and decodes it.
func (h *Header) VerifyDescriptor(index int, encoded []byte) (*Cohort, error) {
	if index < 0 || index >= len(h.Cohorts) {
		return nil, fmt.Errorf("%w: cohort=%d, but generation=%d has %d cohorts", codec.ErrMalformed, index, h.Generation, len(h.Cohorts))
	}
	cohort, err := h.Cohorts[index].VerifyDescriptor(encoded)
	if err != nil {
		return nil, fmt.Errorf("cohort=%d of generation=%d: %w", index, h.Generation, err)
	}
	return cohort, nil
}

// VerifyDescriptor checks that encoded is the cohort's descriptor, and decodes it.
func (c *CohortInfo) VerifyDescriptor(encoded []byte) (*Cohort, error) {
	if HashDescriptor(encoded) != c.Descriptor {
		return nil, fmt.Errorf("%w: descriptor does not match digest=%x", codec.ErrMalformed, c.Descriptor[:8])
	}
	return decodeCohort(encoded, c.Descriptor)
}

func decodeCohort(encoded []byte, digest merkle.Hash) (*Cohort, error) {
	cohort := &Cohort{Digest: digest}
	if err := codec.Decode(encoded, &cohort.Descriptor); err != nil {
		return nil, err
	}
	cohort.Keys = certificate.NewKeySet(cohort.ListSeatKeys(), cohort.AggregateKey)
	cohort.getSeatKeyTree = sync.OnceValue(cohort.buildSeatKeyTree)
	return cohort, nil
}

// ListSeatKeys returns the members' seat keys, by seat.
func (d *Descriptor) ListSeatKeys() []certificate.PublicKey {
	keys := make([]certificate.PublicKey, len(d.Members))
	for seat := range d.Members {
		keys[seat] = d.Members[seat].SeatKey
	}
	return keys
}

// FindSeat returns the seat that belongs to both keys, or -1.
func (d *Descriptor) FindSeat(identityKey record.PublicKey, seatKey certificate.PublicKey) int {
	return slices.IndexFunc(d.Members, func(m Member) bool { return m.IdentityKey == identityKey && m.SeatKey == seatKey })
}

// CountReadMembers returns how many of memberCount members seekers ask. Coordinators are spared unless the cohort is small.
func CountReadMembers(memberCount int) int {
	if memberCount >= 4*CoordinatorCount {
		return memberCount - CoordinatorCount
	}
	return memberCount
}

// GetReadMembers returns the members that seekers ask.
func (d *Descriptor) GetReadMembers() []Member {
	return d.Members[len(d.Members)-CountReadMembers(len(d.Members)):]
}

// CohortID names a cohort by the generation of the header that created it and its index in that header.
type CohortID struct {
	_          struct{} `cbor:",toarray"`
	Generation uint64
	Index      int
}

// String formats the ID as generation/index.
func (c CohortID) String() string { return fmt.Sprintf("%d/%d", c.Generation, c.Index) }
