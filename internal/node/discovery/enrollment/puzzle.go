package enrollment

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/record"
)

// Puzzle asks for a nonce such that SHA-256(challenge || nonce) starts with enough zero bits.
// The challenge binds a solution to one key in one network.
type Puzzle struct {
	challenge    [sha256.Size]byte
	zeroBitCount int
}

// NewPuzzle returns the puzzle of key.
func NewPuzzle(network record.NetworkID, key record.PublicKey, zeroBitCount int) Puzzle {
	return Puzzle{codec.ComputeDigest("cohortnet/puzzle/1", network[:], key[:]), zeroBitCount}
}

// IsSolution reports whether nonce solves p.
func (p Puzzle) IsSolution(nonce uint64) bool { return p.countZeroBits(nonce) >= p.zeroBitCount }

func (p Puzzle) countZeroBits(nonce uint64) int {
	var input [sha256.Size + 8]byte
	copy(input[:], p.challenge[:])
	binary.BigEndian.PutUint64(input[sha256.Size:], nonce)
	digest := sha256.Sum256(input[:])
	return bits.LeadingZeros64(binary.BigEndian.Uint64(digest[:]))
}

// FindSolution returns the smallest solution, or the error of ctx.
func (p Puzzle) FindSolution(ctx context.Context) (uint64, error) {
	const cancellationCheckInterval = 1 << 14
	for nonce := uint64(0); ; nonce++ {
		if p.IsSolution(nonce) {
			return nonce, nil
		}
		if nonce%cancellationCheckInterval == 0 && ctx.Err() != nil {
			return 0, ctx.Err()
		}
	}
}
