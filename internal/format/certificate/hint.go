package certificate

import (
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

// AddHints decompresses the keys that hints covers, up to its first false element.
func (s *KeySet) AddHints(hints KeyHints) {
	const flagBits = 0xe0 // compression, infinity and sign
	coordinates := hints.Coordinates
	for index := 0; index < len(s.points) && len(coordinates) >= KeyHintLength; index++ {
		if !hints.Indexes.Contains(index) {
			continue
		}
		key := s.getKey(index)
		serialized := slices.Concat(key[:], coordinates[:KeyHintLength])
		serialized[0] &^= flagBits
		// deserializeG2 checks the curve equation, and the comparison checks the sign.
		point := deserializeG2([2 * KeyHintLength]byte(serialized))
		if point == nil || point.Compress() != key {
			return
		}
		s.points[index].Store(point)
		coordinates = coordinates[KeyHintLength:]
	}
}
