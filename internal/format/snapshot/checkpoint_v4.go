package snapshot

import (
	"cmp"
	"fmt"
	"math"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// A checkpoint of protocol version 4 is an array of the cohort, the timestamp, the root, the kind, the gap state and
// a pair of the leaf root and the rest. The rest is an array of the fields that only members need, or the digest of that array.
// The rest replaces the pair if the leaf root is zero.
const (
	version4FieldCount = 6
	restFieldCount     = 4
)

// GapState says whether a state can lack records that a predecessor saved.
type GapState uint8

// Values of GapState.
const (
	GapNone GapState = iota
	GapOpen
	// GapSettled is a gap that has been served for so long that every connected provider has registered again,
	// unless the certificate is flagged. A predecessor can still save the records of other providers.
	GapSettled
)

// GetGapState returns the combination of HasGap and IsGapSettled.
func (c *Checkpoint) GetGapState() GapState {
	switch {
	case !c.HasGap:
		return GapNone
	case c.IsVersion4 && c.IsGapSettled:
		return GapSettled
	}
	return GapOpen
}

func (c *Checkpoint) setGapState(state GapState) {
	c.HasGap, c.IsGapSettled = state != GapNone, state == GapSettled
}

// IsRestOmitted reports whether RestDigest replaces RecordCount, Vector, Batch and Inventory.
func (c *Checkpoint) IsRestOmitted() bool { return c.RestDigest != merkle.Hash{} }

// OmitRest returns c in the form that lookups and reports carry, which has the same signatures.
// It returns a certificate of an earlier protocol version unchanged.
func (c *Certificate) OmitRest() *Certificate {
	if !c.Checkpoint.IsVersion4 || c.Checkpoint.IsRestOmitted() {
		return c
	}
	short := *c
	checkpoint := &short.Checkpoint
	checkpoint.RestDigest = checkpoint.computeRestDigest()
	checkpoint.RecordCount, checkpoint.Vector, checkpoint.Batch, checkpoint.Inventory = 0, Vector{}, BatchID{}, merkle.Hash{}
	return &short
}

func (c *Checkpoint) computeRestDigest() merkle.Hash {
	if c.IsRestOmitted() {
		return c.RestDigest
	}
	return codec.ComputeDigest("cohortnet/checkpoint-rest/1", []byte(c.appendRest(make(codec.Writer, 0, typicalCertificateLength))))
}

// computeIndexDigest returns the digest of the fields that a root cohort does not need.
func (c *Checkpoint) computeIndexDigest() merkle.Hash {
	if c.indexDigest != (merkle.Hash{}) {
		return c.indexDigest
	}
	rest := c.computeRestDigest()
	return codec.ComputeDigest("cohortnet/checkpoint-index/1", c.Root[:], rest[:])
}

func (c *Checkpoint) computeVersion4Digest(network record.NetworkID) merkle.Hash {
	index := c.computeIndexDigest()
	return codec.ComputeDigest("cohortnet/checkpoint/3", network[:], c.Cohort.Generation, c.Cohort.Index, c.Timestamp, c.Kind, c.GetGapState(), c.LeafRoot[:], index[:])
}

func (c *Checkpoint) appendRest(w codec.Writer) codec.Writer {
	return c.appendLaneFields(w.AppendArray(restFieldCount).AppendUint(uint64(c.RecordCount)))
}

func (c *Checkpoint) appendVersion4(w codec.Writer) codec.Writer {
	w = c.appendSubject(w.AppendArray(version4FieldCount)).AppendUint(uint64(c.Kind)).AppendUint(uint64(c.GetGapState()))
	if c.LeafRoot != (merkle.Hash{}) {
		w = w.AppendArray(2).AppendBytes(c.LeafRoot[:])
	}
	if c.IsRestOmitted() {
		return w.AppendBytes(c.RestDigest[:])
	}
	return c.appendRest(w)
}

func (c *Checkpoint) decodeVersion4(data []byte) error {
	r := codec.NewReader(data)
	r.ReadArray(version4FieldCount)
	c.readSubject(r)
	c.IsVersion4, c.Kind = true, Kind(r.ReadUint(math.MaxUint8))
	c.setGapState(GapState(r.ReadUint(uint64(GapSettled))))
	err := c.decodeLastField(r.ReadRaw())
	return cmp.Or(r.Finish(), err)
}

func (c *Checkpoint) decodeLastField(data []byte) error {
	if !codec.IsArrayOf(data, 2) {
		return c.decodeRest(data)
	}
	r := codec.NewReader(data)
	r.ReadArray(2)
	if r.CopyBytes(c.LeafRoot[:]); c.LeafRoot == (merkle.Hash{}) {
		return fmt.Errorf("%w: checkpoint lists a leaf root that is zero", codec.ErrMalformed)
	}
	return cmp.Or(c.decodeRest(r.ReadRaw()), r.Finish())
}

func (c *Checkpoint) decodeRest(data []byte) error {
	r := codec.NewReader(data)
	if isArrayOf(data, restFieldCount) {
		r.ReadArray(restFieldCount)
		c.RecordCount = uint32(r.ReadUint(math.MaxUint32))
		c.readLaneFields(r)
	} else if r.CopyBytes(c.RestDigest[:]); !c.IsRestOmitted() {
		return fmt.Errorf("%w: checkpoint has neither its remaining fields nor their digest", codec.ErrMalformed)
	}
	return r.Finish()
}
