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
	// HasLongLease stands for the ticket's MinLease, which is then epoch.LongLease.
	HasLongLease bool
}

// longLeaseBit encodes Grant.HasLongLease in the sign bit of ExpiresAt, so that other grants keep their bytes and hashes.
const longLeaseBit = 1 << 63

// ReadGrant returns the limits of an encoded ticket without checking its signatures. For a malformed
// ticket it returns the zero value, which admits no record.
func ReadGrant(encodedTicket []byte) Grant {
	var ticket epoch.Ticket
	if len(encodedTicket) == 0 || codec.Decode(encodedTicket, &ticket) != nil || ticket.ExpiresAt < 0 {
		return Grant{}
	}
	return Grant{ExpiresAt: ticket.ExpiresAt, UnitCount: ticket.UnitCount, HasLongLease: ticket.MinLease != 0}
}

// Admits reports whether the issue time, the length and the lease of r are within g.
func (g Grant) Admits(r record.Record) bool {
	ticket := epoch.Ticket{UnitCount: g.UnitCount}
	if g.HasLongLease {
		ticket.MinLease = epoch.LongLease
	}
	return r.IssuedAt() < g.ExpiresAt && ticket.Covers(r)
}

// Append appends the encoding of g to buffer.
func (g Grant) Append(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, uint64(g.ExpiresAt)|g.getLeaseBit()), g.UnitCount)
}

func (g Grant) getLeaseBit() uint64 {
	if g.HasLongLease {
		return longLeaseBit
	}
	return 0
}

// Compare orders grants by expiry, then by units, and then by the leases that they admit.
func (g Grant) Compare(other Grant) int {
	return cmp.Or(cmp.Compare(g.ExpiresAt, other.ExpiresAt), cmp.Compare(g.UnitCount, other.UnitCount), cmp.Compare(other.getLeaseBit(), g.getLeaseBit()))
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
		grant := Grant{ExpiresAt: int64(expiresAt &^ longLeaseBit), UnitCount: unitCount, HasLongLease: expiresAt&longLeaseBit != 0}
		*l = append(*l, Entry{Record: parsed, Grant: grant})
	}
	return nil
}
