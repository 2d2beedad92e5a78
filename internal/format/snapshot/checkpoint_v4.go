package snapshot

import (
	"cmp"
	"fmt"
	"math"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// A checkpoint of protocol version 4 is an array of the cohort, the timestamp, the root, the record count, the kind, the gap state,
// the leaf root or null, and the rest. The rest is an array of the fields that only members need, or the digest of that array.
const (
	version4FieldCount = 8
	restFieldCount     = 3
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

// IsRestOmitted reports whether RestDigest replaces Vector, Batch and Inventory.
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
	checkpoint.Vector, checkpoint.Batch, checkpoint.Inventory = Vector{}, BatchID{}, merkle.Hash{}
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
	return codec.ComputeDigest("cohortnet/checkpoint-index/1", c.Root[:], c.RecordCount, rest[:])
}

func (c *Checkpoint) computeVersion4Digest(network record.NetworkID) merkle.Hash {
	index := c.computeIndexDigest()
	return codec.ComputeDigest("cohortnet/checkpoint/3", network[:], c.Cohort.Generation, c.Cohort.Index, c.Timestamp, c.Kind, c.GetGapState(), c.LeafRoot[:], index[:])
}

func (c *Checkpoint) appendRest(w codec.Writer) codec.Writer {
	return c.appendLaneFields(w.AppendArray(restFieldCount))
}

func (c *Checkpoint) appendVersion4(w codec.Writer) codec.Writer {
	var leafRoot []byte
	if c.LeafRoot != (merkle.Hash{}) {
		leafRoot = c.LeafRoot[:]
	}
	w = c.appendSubject(w.AppendArray(version4FieldCount)).AppendUint(uint64(c.RecordCount))
	if w = w.AppendUint(uint64(c.Kind)).AppendUint(uint64(c.GetGapState())).AppendBytes(leafRoot); c.IsRestOmitted() {
		return w.AppendBytes(c.RestDigest[:])
	}
	return c.appendRest(w)
}

func (c *Checkpoint) decodeVersion4(data []byte) error {
	r := codec.NewReader(data)
	r.ReadArray(version4FieldCount)
	c.readSubject(r)
	c.IsVersion4, c.RecordCount, c.Kind = true, uint32(r.ReadUint(math.MaxUint32)), Kind(r.ReadUint(math.MaxUint8))
	c.setGapState(GapState(r.ReadUint(uint64(GapSettled))))
	if !r.SkipNull() {
		if r.CopyBytes(c.LeafRoot[:]); c.LeafRoot == (merkle.Hash{}) {
			return fmt.Errorf("%w: checkpoint has a leaf root that is truncated or zero", codec.ErrMalformed)
		}
	}
	err := c.decodeRest(r.ReadRaw())
	return cmp.Or(r.Finish(), err)
}

func (c *Checkpoint) decodeRest(data []byte) error {
	r := codec.NewReader(data)
	if codec.IsArrayOf(data, restFieldCount) {
		r.ReadArray(restFieldCount)
		c.readLaneFields(r)
	} else if r.CopyBytes(c.RestDigest[:]); !c.IsRestOmitted() {
		return fmt.Errorf("%w: checkpoint has neither its remaining fields nor their digest", codec.ErrMalformed)
	}
	return r.Finish()
}
