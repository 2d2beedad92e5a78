package record

import (
	"encoding/binary"
	"slices"
)

// ConvertToWithdrawal returns the withdrawal without content that has the network, topic, provider,
// issue time and signature of r. It does not check the signature.
func (r Record) ConvertToWithdrawal() Record {
	const emptyContentLength = listsOffset - capacityOffset + 3*2 // the capacity and three list lengths
	data := slices.Concat(r.data[:capacityOffset], make([]byte, emptyContentLength), r.Signature())
	binary.BigEndian.PutUint64(data[expiryOffset:], uint64(r.IssuedAt()))
	return Record{data}
}
