package snapshot

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// GrantLength is the size of an encoded Grant in bytes.
const GrantLength = 9

// Grant holds the limits of a ticket whose signatures a quorum has checked. Batches and inventories
// hash it, so states store no tickets and a successor checks none again.
type Grant struct {
	ExpiresAt int64
	UnitCount uint8
}

// ReadGrant returns the limits of an encoded ticket without checking its signatures. For a malformed
// ticket it returns the zero value, which admits no record.
func ReadGrant(encodedTicket []byte) Grant {
	var ticket epoch.Ticket
	if len(encodedTicket) == 0 || codec.Decode(encodedTicket, &ticket) != nil {
		return Grant{}
	}
	return Grant{ExpiresAt: ticket.ExpiresAt, UnitCount: ticket.UnitCount}
}

// Admits reports whether the issue time, the length and the lease of r are within g.
func (g Grant) Admits(r record.Record) bool {
	return r.IssuedAt() < g.ExpiresAt && (&epoch.Ticket{UnitCount: g.UnitCount}).Covers(r)
}

// Append appends the encoding of g to buffer.
func (g Grant) Append(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, uint64(g.ExpiresAt)), g.UnitCount)
}

// Compare orders grants by expiry and then by units.
func (g Grant) Compare(other Grant) int {
	return cmp.Or(cmp.Compare(g.ExpiresAt, other.ExpiresAt), cmp.Compare(g.UnitCount, other.UnitCount))
}

// EntryList is the form in which certified entries are stored and transferred: one byte string in
// which each entry is a uint16 length, the record and the grant. It omits tickets.
type EntryList []Entry

// GetStoredLength returns the bytes that e takes in an EntryList.
func (e Entry) GetStoredLength() int { return 2 + len(e.Record.Bytes()) + GrantLength }

// GetStoredLength returns the length of the encoding of l.
func (l EntryList) GetStoredLength() (length int) {
	for _, entry := range l {
		length += entry.GetStoredLength()
	}
	return length
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (l EntryList) MarshalBinary() ([]byte, error) {
	data := make([]byte, 0, l.GetStoredLength())
	for _, entry := range l {
		data = binary.BigEndian.AppendUint16(data, uint16(len(entry.Record.Bytes())))
		data = entry.Grant.Append(append(data, entry.Record.Bytes()...))
	}
	return data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler. It copies each record, so that a long-lived
// one does not retain data.
func (l *EntryList) UnmarshalBinary(data []byte) error {
	*l = nil
	for input := cryptobyte.String(data); !input.Empty(); {
		var encoded cryptobyte.String
		var expiresAt uint64
		var unitCount uint8
		if !input.ReadUint16LengthPrefixed(&encoded) || !input.ReadUint64(&expiresAt) || !input.ReadUint8(&unitCount) {
			return fmt.Errorf("%w: entry list is truncated at index=%d", codec.ErrMalformed, len(*l))
		}
		parsed, err := record.Parse(bytes.Clone(encoded))
		if err != nil {
			return err
		}
		*l = append(*l, Entry{Record: parsed, Grant: Grant{ExpiresAt: int64(expiresAt), UnitCount: unitCount}})
	}
	return nil
}
