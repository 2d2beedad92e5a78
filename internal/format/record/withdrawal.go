package record

import (
	"encoding/binary"
	"slices"
)

// ConvertToWithdrawal returns the withdrawal without content that has the format, network, topic, provider, issue time and
// signature of r. Its content version is that issue time, unless r is a withdrawal already. It does not check the signature.
func (r Record) ConvertToWithdrawal() Record {
	emptyContentLength := listsOffset - capacityOffset + 3*2 // the capacity and three list lengths
	if r.IsVersion2() {
		emptyContentLength += version2FieldsLength
	}
	data := slices.Concat(r.data[:capacityOffset], make([]byte, emptyContentLength), r.Signature())
	binary.BigEndian.PutUint64(data[expiryOffset:], uint64(r.IssuedAt()))
	if r.IsVersion2() {
		changedAt := r.IssuedAt()
		if r.IsWithdrawal() {
			changedAt = r.ChangedAt()
		}
		binary.BigEndian.PutUint64(data[changeOffset:], uint64(changedAt))
	}
	return Record{data}
}
