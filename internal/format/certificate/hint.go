package certificate

import (
	"cmp"
	"slices"
)

// KeyHintLength is the size of one key's hint in bytes.
const KeyHintLength = len(PublicKey{})

// KeyHints holds the y coordinates of some keys of a KeySet. Checking one takes a few
// multiplications, whereas computing it takes a square root. Hints need no trust.
type KeyHints struct {
	_ struct{} `cbor:",toarray"`
	// Indexes holds seats, and the seat count for the aggregate key.
	Indexes     Bitmap
	Coordinates []byte
}

// ListDecompressed returns the indexes, as in KeyHints, for which s needs no hint.
func (s *KeySet) ListDecompressed() Bitmap {
	indexes := NewBitmap(len(s.points))
	for index := range s.points {
		if s.points[index].Load() != nil {
			indexes.Add(index)
		}
	}
	return indexes
}

// BuildHints returns up to maxCount hints for verifying a multisignature by signers. It omits the
// indexes in known, and those that s has not decompressed.
func (s *KeySet) BuildHints(signers, known Bitmap, maxCount int) (hints KeyHints) {
	for index := 0; index < len(s.points) && maxCount > 0; index++ {
		if signers.Contains(index) || known.Contains(index) {
			continue
		}
		if point := s.points[index].Load(); point != nil {
			if hints.Indexes == nil {
				hints.Indexes = NewBitmap(len(s.points))
			}
			hints.Indexes.Add(index)
			serialized := point.Serialize()
			hints.Coordinates = append(hints.Coordinates, serialized[len(PublicKey{}):]...)
			maxCount--
		}
	}
	return hints
}

// AddKeys adds keys, by seat, to a partial set; the caller vouches for them. It also decompresses the
// keys that hints covers, up to its first false element.
func (s *KeySet) AddKeys(keys map[int]PublicKey, hints KeyHints) {
	coordinates := hints.Coordinates
	for index := range s.points {
		key, isAdded := keys[index]
		var point *g2Point
		if hints.Indexes.Contains(index) && len(coordinates) >= KeyHintLength {
			point = decodeWithHint(cmp.Or(key, s.getKey(index)), coordinates[:KeyHintLength])
			coordinates = coordinates[KeyHintLength:]
			if point == nil {
				coordinates = nil
			}
		}
		if point == nil && isAdded {
			point = decodeG2(key)
		}
		s.points[index].CompareAndSwap(nil, point)
	}
}

// decodeWithHint returns the point of key, or nil unless coordinate is its y coordinate.
func decodeWithHint(key PublicKey, coordinate []byte) *g2Point {
	const flagBits = 0xe0 // compression, infinity and sign
	serialized := slices.Concat(key[:], coordinate)
	serialized[0] &^= flagBits
	// deserializeG2 checks the curve equation, and the comparison checks the sign.
	point := deserializeG2([2 * KeyHintLength]byte(serialized))
	if point == nil || point.Compress() != key {
		return nil
	}
	return point
}
