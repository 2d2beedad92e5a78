package snapshot

import (
	"cmp"
	"math"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
)

// A Checkpoint and a Certificate are CBOR arrays of their fields. Every round and lookup encodes, decodes
// and hashes several, so they have fixed methods instead of reflection. See journal/request-path.md.

const (
	checkpointFieldCount = 9
	// A certificate without incomplete signers omits their field, in every protocol version.
	unflaggedFieldCount, flaggedFieldCount = 2, 3
	// typicalCertificateLength covers an unflagged certificate of 160 seats.
	typicalCertificateLength = 256
)

// MarshalCBOR implements cbor.Marshaler.
func (c *Checkpoint) MarshalCBOR() ([]byte, error) {
	return c.appendEncoding(make(codec.Writer, 0, typicalCertificateLength)), nil
}

func (c *Checkpoint) appendEncoding(w codec.Writer) codec.Writer {
	if c.Version1 != nil {
		return append(w, codec.Encode(c.convertToVersion1())...)
	}
	if c.IsVersion4 {
		return c.appendVersion4(w)
	}
	w = c.appendSubject(w.AppendArray(checkpointFieldCount))
	return c.appendLaneFields(w.AppendUint(uint64(c.RecordCount)).AppendUint(uint64(c.Kind)).AppendBool(c.HasGap))
}

// appendSubject appends Cohort, Timestamp and Root.
func (c *Checkpoint) appendSubject(w codec.Writer) codec.Writer {
	return w.AppendArray(2).AppendUint(c.Cohort.Generation).AppendInt(int64(c.Cohort.Index)).AppendInt(c.Timestamp).AppendBytes(c.Root[:])
}

// appendLaneFields appends Vector, Batch and Inventory.
func (c *Checkpoint) appendLaneFields(w codec.Writer) codec.Writer {
	w = w.AppendArray(len(c.Vector))
	for _, sequence := range c.Vector {
		w = w.AppendUint(uint64(sequence))
	}
	w = w.AppendArray(3).AppendUint(uint64(c.Batch.Lane)).AppendUint(uint64(c.Batch.Sequence)).AppendBytes(c.Batch.Digest[:])
	return w.AppendBytes(c.Inventory[:])
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (c *Checkpoint) UnmarshalCBOR(data []byte) error {
	*c = Checkpoint{}
	switch {
	case isArrayOf(data, version1FieldCount):
		return c.decodeVersion1(data)
	case isArrayOf(data, version4FieldCount):
		return c.decodeVersion4(data)
	}
	r := codec.NewReader(data)
	r.ReadArray(checkpointFieldCount)
	c.readSubject(r)
	c.RecordCount, c.Kind, c.HasGap = uint32(r.ReadUint(math.MaxUint32)), Kind(r.ReadUint(math.MaxUint8)), r.ReadBool()
	c.readLaneFields(r)
	return r.Finish()
}

func (c *Checkpoint) readSubject(r *codec.Reader) {
	r.ReadArray(2)
	c.Cohort.Generation, c.Cohort.Index = r.ReadUint(math.MaxUint64), int(r.ReadInt(math.MaxInt))
	c.Timestamp = r.ReadInt(math.MaxInt64)
	r.CopyBytes(c.Root[:])
}

func (c *Checkpoint) readLaneFields(r *codec.Reader) {
	r.ReadArray(len(c.Vector))
	for lane := range c.Vector {
		c.Vector[lane] = uint32(r.ReadUint(math.MaxUint32))
	}
	r.ReadArray(3)
	c.Batch.Lane, c.Batch.Sequence = uint8(r.ReadUint(math.MaxUint8)), uint32(r.ReadUint(math.MaxUint32))
	r.CopyBytes(c.Batch.Digest[:])
	r.CopyBytes(c.Inventory[:])
}

// MarshalCBOR implements cbor.Marshaler.
func (c *Certificate) MarshalCBOR() ([]byte, error) {
	fieldCount := flaggedFieldCount
	if c.Incomplete == nil {
		fieldCount = unflaggedFieldCount
	}
	w := c.Checkpoint.appendEncoding(make(codec.Writer, 0, typicalCertificateLength).AppendArray(fieldCount))
	w = appendMultisignature(w, &c.Multisignature)
	if c.Incomplete != nil {
		w = appendMultisignature(w, c.Incomplete)
	}
	return w, nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (c *Certificate) UnmarshalCBOR(data []byte) error {
	r, fieldCount := codec.NewReader(data), flaggedFieldCount
	if isArrayOf(data, unflaggedFieldCount) {
		fieldCount = unflaggedFieldCount
	}
	r.ReadArray(fieldCount)
	err := c.Checkpoint.UnmarshalCBOR(r.ReadRaw())
	c.Multisignature, c.Incomplete = readMultisignature(r), nil
	if fieldCount == flaggedFieldCount && !r.SkipNull() {
		c.Incomplete = new(readMultisignature(r))
	}
	return cmp.Or(r.Finish(), err)
}

func appendMultisignature(w codec.Writer, m *certificate.Multisignature) codec.Writer {
	return w.AppendArray(2).AppendBytes(m.Signers).AppendBytes(m.Signature[:])
}

func readMultisignature(r *codec.Reader) (m certificate.Multisignature) {
	r.ReadArray(2)
	m.Signers = r.ReadBytes()
	r.CopyBytes(m.Signature[:])
	return m
}

// isArrayOf reports whether data is a CBOR array of length elements, which must be below 24.
func isArrayOf(data []byte, length byte) bool {
	const arrayType = 0x80
	return len(data) > 0 && data[0] == arrayType|length
}
