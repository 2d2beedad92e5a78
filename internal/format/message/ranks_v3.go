package message

import (
	"bytes"
	"errors"

	"golang.org/x/crypto/cryptobyte"

	"example.com/cohortnet/internal/format/snapshot"
)

// scopeLength covers the format name, network and topic, with which all records of one topic start.
const scopeLength = 12 + 32 + 32

// RankProofs is encoded, before protocol version 4, as one byte string that holds the records' common scope only once:
//
//	proofs = uint8 length, scope, proof...
//	proof  = uint24 length, path, uint16 count, record...
//	record = uint8 length of the omitted part of the scope, uint16 length, the rest
type RankProofs []snapshot.RankProof

// MarshalBinary implements encoding.BinaryMarshaler.
func (p RankProofs) MarshalBinary() ([]byte, error) {
	var scope []byte
	capacity := 1 + scopeLength
	for i := range p {
		capacity += p[i].ComputeLength()
		if records := p[i].Records; len(records) > 0 {
			scope = records[0][:min(len(records[0]), scopeLength)]
		}
	}
	output := cryptobyte.NewBuilder(make([]byte, 0, capacity))
	output.AddUint8(uint8(len(scope)))
	output.AddBytes(scope)
	for i := range p {
		output.AddUint24(uint32(len(p[i].Path)))
		output.AddBytes(p[i].Path)
		output.AddUint16(uint16(len(p[i].Records)))
		for _, encoded := range p[i].Records {
			rest := bytes.TrimPrefix(encoded, scope)
			output.AddUint8(uint8(len(encoded) - len(rest)))
			output.AddUint16(uint16(len(rest)))
			output.AddBytes(rest)
		}
	}
	return output.Bytes()
}

var errInvalidRankProofs = errors.New("rank proofs are truncated or exceed MaxRankCount")

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (p *RankProofs) UnmarshalBinary(data []byte) error {
	input := cryptobyte.String(data)
	var scope cryptobyte.String
	if !input.ReadUint8LengthPrefixed(&scope) || len(scope) > scopeLength {
		return errInvalidRankProofs
	}
	*p = nil
	memory := arena(make([]byte, 0, len(data)*3/2)) // A scope adds less than half to a typical record with its path.
	for rankCount := 0; !input.Empty(); {
		var path cryptobyte.String
		var recordCount uint16
		isValid := input.ReadUint24LengthPrefixed(&path) && input.ReadUint16(&recordCount)
		rankCount += max(int(recordCount), 1)
		if !isValid || rankCount > MaxRankCount {
			return errInvalidRankProofs
		}
		proof := snapshot.RankProof{Path: memory.joinBytes(nil, path), Records: make([][]byte, recordCount)}
		for i := range proof.Records {
			var omittedLength uint8
			var rest cryptobyte.String
			if !input.ReadUint8(&omittedLength) || int(omittedLength) > len(scope) || !input.ReadUint16LengthPrefixed(&rest) {
				return errInvalidRankProofs
			}
			proof.Records[i] = memory.joinBytes(scope[:omittedLength], rest)
		}
		*p = append(*p, proof)
	}
	return nil
}

// arena serves many small byte slices from one allocation.
type arena []byte

func (a *arena) joinBytes(first, second []byte) []byte {
	start := len(*a)
	*a = append(append(*a, first...), second...)
	return (*a)[start:len(*a):len(*a)]
}
