package codec

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// PackedReader parses raw bytes and varints, the content of the byte strings that lookups pack more densely than CBOR.
// After a failure its methods return zero values, and Finish returns the error.
type PackedReader struct {
	input     []byte
	hasFailed bool
}

// NewPackedReader returns a reader of data.
func NewPackedReader(data []byte) PackedReader { return PackedReader{input: data} }

// Fail rejects the input.
func (r *PackedReader) Fail() { r.input, r.hasFailed = nil, true }

// HasFailed reports whether a read has failed, or Fail was called.
func (r *PackedReader) HasFailed() bool { return r.hasFailed }

// Len returns the number of unread bytes.
func (r *PackedReader) Len() int { return len(r.input) }

// PeekBytes returns the unread bytes.
func (r *PackedReader) PeekBytes() []byte { return r.input }

// ReadBytes returns the next length bytes, which alias the input.
func (r *PackedReader) ReadBytes(length int) (data []byte) {
	if length < 0 || length > len(r.input) {
		r.Fail()
		return nil
	}
	data, r.input = r.input[:length:length], r.input[length:]
	return data
}

// CopyBytes fills target.
func (r *PackedReader) CopyBytes(target []byte) { copy(target, r.ReadBytes(len(target))) }

// ReadUint8 returns one byte.
func (r *PackedReader) ReadUint8() uint8 {
	if data := r.ReadBytes(1); data != nil {
		return data[0]
	}
	return 0
}

// ReadUvarint returns an unsigned varint of at most limit, which must have its shortest encoding.
func (r *PackedReader) ReadUvarint(limit uint64) uint64 {
	value, length := binary.Uvarint(r.input)
	if length <= 0 || value > limit || length > 1 && r.input[length-1] == 0 {
		r.Fail()
		return 0
	}
	r.input = r.input[length:]
	return value
}

// ReadVarint returns a signed varint, as binary.AppendVarint writes it.
func (r *PackedReader) ReadVarint() int64 {
	zigzag := r.ReadUvarint(^uint64(0))
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// ReadPrefixedBytes returns the bytes that AppendPrefixedBytes wrote. They alias the input.
func (r *PackedReader) ReadPrefixedBytes() []byte {
	return r.ReadBytes(int(r.ReadUvarint(uint64(len(r.input)))))
}

// AppendPrefixedBytes appends the length of data as an unsigned varint, and data.
func AppendPrefixedBytes(output, data []byte) []byte {
	return append(binary.AppendUvarint(output, uint64(len(data))), data...)
}

// Finish returns an ErrMalformed that names subject if a read failed or input remains.
func (r *PackedReader) Finish(subject string) error {
	if r.hasFailed || len(r.input) > 0 {
		return fmt.Errorf("%w: %s is truncated, out of range or followed by other bytes", ErrMalformed, subject)
	}
	return nil
}

// AppendBytesFrom appends the byte string that appendContent appends to its argument, without a second buffer.
func (w Writer) AppendBytesFrom(appendContent func([]byte) []byte) Writer {
	const typicalHeadLength = 3
	start := len(w)
	w = appendContent(append(w, make([]byte, typicalHeadLength)...))
	head := make(Writer, 0, binary.MaxVarintLen64).appendHead(majorBytes, uint64(len(w)-start-typicalHeadLength))
	return slices.Replace(w, start, start+typicalHeadLength, head...)
}

// ViewBytes is ReadBytes without the copy: the result aliases the input.
func (r *Reader) ViewBytes() []byte {
	if r.SkipNull() {
		return nil
	}
	return r.readString(kindByteSlice, 0)
}

// IsArrayOf reports whether data starts a CBOR array of length elements, which must be below 24.
func IsArrayOf(data []byte, length byte) bool {
	return len(data) > 0 && data[0] == majorArray<<5|length
}
