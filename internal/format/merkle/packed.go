package merkle

import (
	"encoding/binary"
	"math"

	"example.com/cohortnet/internal/format/codec"
)

// A packed rank proof has the tags of four nodes in one byte, lowest bits first, followed by the payloads of
// those nodes. It ends with the tree, so it needs no length. Unused bits are 0.
const (
	tagBitCount = 2
	tagsPerByte = 8 / tagBitCount
)

// AppendPacked appends the packed form of proof, a result of ProveRanks. Anything that is not
// the traversal of one tree becomes the proof of an empty tree, which proves no rank either.
func AppendPacked(output, proof []byte) []byte {
	start, tagsOffset, pendingCount := len(output), 0, 1
	for index := 0; pendingCount > 0 && len(proof) > 0 && proof[0] <= tagOpened; index++ {
		if index%tagsPerByte == 0 {
			tagsOffset, output = len(output), append(output, 0)
		}
		tag, length := proof[0], 1
		output[tagsOffset] |= tag << (index % tagsPerByte * tagBitCount)
		if tag == tagPruned {
			payloadLength := measurePruned(proof[1:])
			if payloadLength == 0 {
				break
			}
			length += payloadLength
			output = append(output, proof[1:length]...)
		}
		proof, pendingCount = proof[length:], pendingCount+countChildren(tag)-1
	}
	if pendingCount > 0 || len(proof) > 0 {
		return append(output[:start], tagEmpty)
	}
	return output
}

// AppendUnpacked reads one result of AppendPacked, and appends the proof. That has at most four times its length.
func AppendUnpacked(proof []byte, r *codec.PackedReader) []byte {
	input, tags := r.PeekBytes(), byte(0)
	for index, pendingCount := 0, 1; pendingCount > 0; index++ {
		if index%tagsPerByte == 0 {
			if len(input) == 0 {
				r.Fail()
				return proof
			}
			tags, input = input[0], input[1:]
		}
		tag := tags & (1<<tagBitCount - 1)
		tags, proof, pendingCount = tags>>tagBitCount, append(proof, tag), pendingCount+countChildren(tag)-1
		if tag == tagPruned {
			length := measurePruned(input)
			if length == 0 {
				r.Fail()
				return proof
			}
			proof, input = append(proof, input[:length]...), input[length:]
		}
	}
	if r.ReadBytes(r.Len() - len(input)); tags != 0 {
		r.Fail()
	}
	return proof
}

func countChildren(tag byte) int {
	if tag == tagBranch {
		return 2
	}
	return 0
}

// measurePruned returns the length of the hash and weight that start payload, or 0 if they are malformed.
func measurePruned(payload []byte) int {
	weight, length := binary.Uvarint(payload[min(len(Hash{}), len(payload)):])
	if length <= 0 || weight > math.MaxUint32 {
		return 0
	}
	return len(Hash{}) + length
}
