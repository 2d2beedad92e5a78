package codec

// Extensions holds the fields that a later release adds to a signed value, in the order of their introduction.
// A node that does not know a field preserves it, so the value's signatures still verify after re-encoding.
type Extensions [][]byte

// IsArray reports whether data starts with the head of a CBOR array.
func IsArray(data []byte) bool {
	const arrayMajorType = 4
	return len(data) > 0 && data[0]>>5 == arrayMajorType
}
