package snapshot

import (
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
)

// Vector holds one batch sequence per lane. It stands for all batches up to those sequences.
type Vector [epoch.CoordinatorCount]uint32

// Covers reports whether v is at least other in every lane.
func (v Vector) Covers(other Vector) bool { return v.Join(other) == v }

// Join returns the componentwise maximum of v and other.
func (v Vector) Join(other Vector) Vector {
	for lane := range v {
		v[lane] = max(v[lane], other[lane])
	}
	return v
}

// CountBatches returns the number of batches that v stands for.
func (v Vector) CountBatches() (count int64) {
	for _, sequence := range v {
		count += int64(sequence)
	}
	return count
}

// BatchID names one batch. Sequences start at 1, so the zero value names none.
type BatchID struct {
	_        struct{} `cbor:",toarray"`
	Lane     uint8
	Sequence uint32
	Digest   merkle.Hash
}

// GetFrontier returns the sequences that a certificate of c proves certified: its vector and its batch.
func (c *Checkpoint) GetFrontier() Vector {
	frontier := c.Vector
	if lane := int(c.Batch.Lane); lane < len(frontier) {
		frontier[lane] = max(frontier[lane], c.Batch.Sequence)
	}
	return frontier
}
