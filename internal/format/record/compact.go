package record

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"math"
	"math/bits"

	"golang.org/x/crypto/cryptobyte"

	"example.com/cohortnet/internal/format/codec"
)

// The compact encoding holds a sequence of records. The first byte of each has the bits below. If it is 0, a uvarint length
// and any bytes follow. Otherwise the record is rebuilt from these fields, of which the bracketed ones need their bit:
//
//	[network and topic]  provider  signature
//	varint issue time minus the base, which is that of the latest record with a network and topic
//	[uvarint lease]  uvarint capacity
//	[uvarint issue time minus content version, flags]
//	uvarint tag count × (MaxAddressCount+1) + address count, each address, each tag
//	[uvarint length, the payload with its length and the endorsements]
//
// An omitted network, topic or lease is that of the previous record. compact_text.go describes addresses and tags.
const (
	compactIsPacked = 1 << iota
	compactIsVersion2
	compactHasScope
	compactHasLease
	compactHasTail
	compactFieldLimit
)

// compactState is what the earlier records of a sequence have established. Its slices alias them.
type compactState struct {
	scope       []byte
	base, lease uint64
	strings     stringTable
}

// CompactEncoder writes a sequence of records. The zero value starts one.
type CompactEncoder struct{ compactState }

// CompactDecoder reads the sequence of a CompactEncoder. The zero value starts one.
type CompactDecoder struct{ compactState }

// AppendRecord appends the compact form of data, which need not be a valid record and must not change afterwards.
func (e *CompactEncoder) AppendRecord(output, data []byte) []byte {
	r := Record{data}
	parts, counts, isPackable := r.splitForPacking()
	if !isPackable {
		return codec.AppendPrefixedBytes(append(output, 0), data)
	}
	fieldsOffset, fields, issuedAt := len(output), byte(compactIsPacked), uint64(r.IssuedAt())
	output = append(output, 0)
	if scope := data[networkOffset:providerOffset]; !bytes.Equal(scope, e.scope) {
		fields, output, e.scope = fields|compactHasScope, append(output, scope...), scope
		e.base = 0
	}
	output = binary.AppendVarint(append(append(output, data[providerOffset:issueOffset]...), r.Signature()...), int64(issuedAt-e.base))
	if fields&compactHasScope != 0 {
		e.base = issuedAt
	}
	if lease := uint64(r.ExpiresAt()) - issuedAt; lease != e.lease {
		fields, output, e.lease = fields|compactHasLease, binary.AppendUvarint(output, lease), lease
	}
	output = binary.AppendUvarint(output, r.Capacity())
	if r.IsVersion2() {
		fields, output = fields|compactIsVersion2, append(binary.AppendUvarint(output, issuedAt-uint64(r.ChangedAt())), byte(r.Flags()))
	}
	output = binary.AppendUvarint(output, counts)
	for item := cryptobyte.String(nil); parts.addresses.ReadUint8LengthPrefixed(&item); {
		output = e.strings.appendAddress(output, item)
	}
	for item := cryptobyte.String(nil); parts.tags.ReadUint8LengthPrefixed(&item); {
		output = e.strings.appendString(output, item)
	}
	if tailLength := 2 + len(parts.payload) + len(parts.endorsements); tailLength > 2 {
		fields, output = fields|compactHasTail, codec.AppendPrefixedBytes(output, r.SignedBytes()[len(r.SignedBytes())-tailLength:])
	}
	output[fieldsOffset] = fields
	return output
}

// splitForPacking checks only the structure that the compact encoding relies on.
func (r Record) splitForPacking() (parts sections, counts uint64, isPackable bool) {
	if len(r.data) < listsOffset+ed25519.SignatureSize || len(r.data) > MaxEncodedLength {
		return parts, 0, false
	}
	format := string(r.data[:len(magic)])
	parts, isPackable = r.splitSections()
	addressCount, tagCount := countItems(parts.addresses), countItems(parts.tags)
	isPackable = isPackable && (format == magic || format == version2Magic) && addressCount <= MaxAddressCount && tagCount <= MaxTagCount
	return parts, uint64(tagCount*(MaxAddressCount+1) + addressCount), isPackable
}

// countItems returns a count above all limits for a truncated list.
func countItems(list []byte) (count int) {
	offset := 0
	for ; offset < len(list); count++ {
		offset += 1 + int(list[offset])
	}
	if offset > len(list) {
		return math.MaxUint8
	}
	return count
}

// AppendRecord reads one record from r, and appends its signed encoding. That has at most MaxEncodedLength bytes,
// or is a copy of the input. The caller parses it.
func (d *CompactDecoder) AppendRecord(output []byte, r *codec.PackedReader) []byte {
	start, fields, format := len(output), r.ReadUint8(), magic
	if fields == 0 {
		return append(output, r.ReadPrefixedBytes()...)
	}
	if fields&compactIsVersion2 != 0 {
		format = version2Magic
	}
	if fields&compactHasScope != 0 {
		d.scope, d.base = r.ReadBytes(providerOffset-networkOffset), 0
	}
	output = append(append(append(output, format...), d.scope...), r.ReadBytes(len(PublicKey{}))...)
	signature, issuedAt := r.ReadBytes(ed25519.SignatureSize), d.base+uint64(r.ReadVarint())
	if fields&compactHasScope != 0 {
		d.base = issuedAt
	}
	if fields&compactHasLease != 0 {
		d.lease = r.ReadUvarint(math.MaxUint64)
	}
	output = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(output, issuedAt), issuedAt+d.lease)
	output = binary.BigEndian.AppendUint64(output, r.ReadUvarint(math.MaxUint64))
	if fields&compactIsVersion2 != 0 {
		output = append(binary.BigEndian.AppendUint64(output, issuedAt-r.ReadUvarint(math.MaxUint64)), r.ReadUint8())
	}
	tagCount, addressCount := bits.Div64(0, r.ReadUvarint((MaxTagCount+1)*(MaxAddressCount+1)-1), MaxAddressCount+1)
	output = d.appendList(d.appendList(output, r, addressCount), r, tagCount)
	if fields&compactHasTail != 0 {
		output = append(output, r.ReadPrefixedBytes()...)
	} else {
		output = append(output, 0, 0)
	}
	if output = append(output, signature...); fields&compactIsPacked == 0 || fields >= compactFieldLimit || d.scope == nil || len(output)-start > MaxEncodedLength {
		r.Fail()
	}
	return output
}

func (d *CompactDecoder) appendList(output []byte, r *codec.PackedReader, itemCount uint64) []byte {
	listOffset := len(output)
	output = append(output, 0, 0)
	for range itemCount {
		itemOffset := len(output)
		output = d.strings.appendText(append(output, 0), r)
		length := len(output) - itemOffset - 1
		if output[itemOffset] = byte(length); length > math.MaxUint8 {
			r.Fail()
		}
	}
	binary.BigEndian.PutUint16(output[listOffset:], uint16(len(output)-listOffset-2))
	return output
}
