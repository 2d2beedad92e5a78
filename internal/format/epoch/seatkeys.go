package epoch

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/merkle"
)

// SeatKeyProof proves the keys of some seats against CohortInfo.SeatKeyRoot. The aggregate key less
// the keys of a certificate's absent signers is the key that verifies the certificate.
type SeatKeyProof struct {
	_    struct{} `cbor:",toarray"`
	Keys []certificate.PublicKey
	Path []byte
}

// commitSeatKey returns the leaf of seat. The seat occupies the key's leading bits, so it is also the leaf's rank.
func commitSeatKey(seat uint32, seatKey certificate.PublicKey) merkle.Commitment {
	commitment := merkle.Commitment{Digest: sha256.Sum256(seatKey[:]), Weight: 1}
	binary.BigEndian.PutUint32(commitment.Key[:], seat*(1<<32/MaxCohortSize))
	return commitment
}

func (d *Descriptor) buildSeatKeyTree() merkle.Tree[struct{}] {
	changes := make(merkle.Changes[struct{}], len(d.Members))
	for seat := range d.Members {
		changes.Put(&merkle.Leaf[struct{}]{Commitment: commitSeatKey(uint32(seat), d.Members[seat].SeatKey)})
	}
	return merkle.Tree[struct{}]{}.Update(changes)
}

// ProveSeatKeys returns the keys of seats, which must be strictly ascending, with their proof.
func (c *Cohort) ProveSeatKeys(seats []uint32) (SeatKeyProof, error) {
	_, path, err := c.getSeatKeyTree().ProveRanks(seats)
	if err != nil {
		return SeatKeyProof{}, fmt.Errorf("prove seat keys: %w", err)
	}
	proof := SeatKeyProof{Path: path}
	for _, seat := range seats {
		proof.Keys = append(proof.Keys, c.Members[seat].SeatKey)
	}
	return proof, nil
}

// VerifySeatKeys checks that proof.Keys[i] is the key of seats[i], for strictly ascending seats.
func (c *CohortInfo) VerifySeatKeys(seats []uint32, proof SeatKeyProof) error {
	if len(proof.Keys) != len(seats) {
		return fmt.Errorf("%w: keyCount=%d, seatCount=%d", merkle.ErrInvalidProof, len(proof.Keys), len(seats))
	}
	leaves := make([]merkle.Commitment, len(seats))
	for i, seat := range seats {
		leaves[i] = commitSeatKey(seat, proof.Keys[i])
	}
	return merkle.VerifyRanks(c.SeatKeyRoot, seats, leaves, proof.Path)
}
