package message

import (
	"fmt"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/merkle"
)

// A message that protocol version 4 extends is the CBOR array of its version 3 encoding and a byte string.
// No version 3 encoding of such a message has two elements.
const extendedFieldCount = 2

// encodeExtended returns the encoding of base alone if extension is nil.
func encodeExtended(base any, extension []byte) []byte {
	if extension == nil {
		return codec.Encode(base)
	}
	return codec.Writer(codec.EncodeAfter(codec.Writer{}.AppendArray(extendedFieldCount), base)).AppendBytes(extension)
}

// decodeExtended reverses encodeExtended.
func decodeExtended(data []byte, base any) (extension []byte, _ error) {
	if !codec.IsArrayOf(data, extendedFieldCount) {
		return nil, codec.Decode(data, base)
	}
	r := codec.NewReader(data)
	r.ReadArray(extendedFieldCount)
	encodedBase, extension := r.ReadRaw(), r.ReadBytes()
	if err := r.Finish(); err != nil {
		return nil, err
	}
	return extension, codec.Decode(encodedBase, base)
}

// encodeTreeRoot returns nil for the zero hash.
func encodeTreeRoot(root *merkle.Hash) []byte {
	if *root == (merkle.Hash{}) {
		return nil
	}
	return root[:]
}

// decodeTreeRoot reverses encodeTreeRoot.
func decodeTreeRoot(data []byte) (root merkle.Hash, _ error) {
	if copy(root[:], data); len(encodeTreeRoot(&root)) != len(data) {
		return root, fmt.Errorf("%w: treeRoot has %d bytes, or is zero", codec.ErrMalformed, len(data))
	}
	return root, nil
}
