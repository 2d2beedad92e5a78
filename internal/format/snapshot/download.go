package snapshot

import (
	"bytes"
	"fmt"
	"math"

	"golang.org/x/crypto/cryptobyte"

	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// In a download page, a record can be encoded against the preceding one: differenceMarker, followed by runs. A run is the
// uint8 count of bytes that both records have at the same offset, and then a literal with a uint8 length. Little
// more than the key and the signature remains, which is half of a typical record. See journal/replica-start.md.
const (
	// differenceMarker is not the first byte of any record.
	differenceMarker = 0
	// minCopyLength equal bytes pay for the two lengths of a run.
	minCopyLength = 3
	// maxExpandedLength bounds the memory that one page occupies.
	maxExpandedLength = 2 * deltaPageLength
)

// ComputeDownloadPage returns the records of s at positions from start. Its recipient calls ExpandRecords.
func (s Shard) ComputeDownloadPage(start merkle.Key) *DeltaPage {
	page, length, expandedLength := &DeltaPage{}, 0, 0
	var previous []byte
	for _, leaf := range s.DiffFrom(merkle.Tree[Entry]{}, start) {
		if leaf.Key.Compare(start) < 0 {
			continue
		}
		current := leaf.Value.Record.Bytes()
		if expandedLength += len(current); length >= deltaPageLength || expandedLength > maxExpandedLength {
			page.Next = new(leaf.Key)
			break
		}
		encoded := encodeDifference(previous, current)
		page.Delta.Puts = append(page.Delta.Puts, Put{Registration: Registration{Record: encoded}, IsLive: leaf.Weight > 0})
		previous, length = current, length+putOverhead+len(encoded)
	}
	return page
}

// ComputeRecentPage is ComputeRenewalPage for a recipient that calls ExpandRecords. It has each live record whole that takes at most
// maxWholeLength bytes, because a renewal is useless for a new provider, whose whole bucket would follow. See journal/replica-overload.md.
func (s Shard) ComputeRecentPage(baseTimestamp int64, start merkle.Key) *DeltaPage {
	const maxWholeLength = 2 * renewalLength
	page, length, expandedLength := &DeltaPage{}, 0, 0
	if s.Len() <= 2*len(Fingerprints{}) {
		return page
	}
	var previous []byte
	for _, leaf := range s.selectRecent(baseTimestamp) {
		if leaf.Key.Compare(start) < 0 {
			continue
		}
		current := leaf.Value.Record.Bytes()
		if length >= deltaPageLength || expandedLength+len(current) > maxExpandedLength {
			page.Next = new(leaf.Key)
			break
		}
		renewal, encoded := newRenewal(leaf.Key[:minPrefixLength], leaf.Value.Record), encodeDifference(previous, current)
		switch {
		case leaf.Weight == 0:
			page.Withdrawals, length = append(page.Withdrawals, renewal), length+renewalLength
		case previous != nil && putOverhead+len(encoded) > maxWholeLength:
			page.Renewals, length = append(page.Renewals, renewal), length+renewalLength
		default:
			page.Delta.Puts = append(page.Delta.Puts, Put{Registration: Registration{Record: encoded}, IsLive: true})
			previous, length, expandedLength = current, length+putOverhead+len(encoded), expandedLength+len(current)
		}
	}
	return page
}

// encodeDifference returns the runs that turn previous into current, or current if that is shorter.
func encodeDifference(previous, current []byte) []byte {
	countEqual := func(offset int) (count int) {
		for limit := min(len(previous)-offset, len(current)-offset, math.MaxUint8); count < limit && previous[offset+count] == current[offset+count]; {
			count++
		}
		return count
	}
	encoded := append(make([]byte, 0, len(current)), differenceMarker)
	for end := 0; end < len(current); {
		copyLength := countEqual(end)
		start := end + copyLength
		for end = start; end < min(len(current), start+math.MaxUint8) && countEqual(end) < minCopyLength; {
			end++
		}
		encoded = append(append(encoded, byte(copyLength), byte(end-start)), current[start:end]...)
	}
	if len(encoded) >= len(current) {
		return current
	}
	return encoded
}

// ExpandRecords replaces each record of p that is encoded against the preceding one by its whole encoding.
func (p *DeltaPage) ExpandRecords() error {
	var previous []byte
	buffer, expandedLength := make([]byte, 0, record.MaxEncodedLength), 0
	for index := range p.Delta.Puts {
		registration := &p.Delta.Puts[index].Registration
		if runs, isDifference := bytes.CutPrefix(registration.Record, []byte{differenceMarker}); isDifference {
			expanded := buffer
			for input := cryptobyte.String(runs); !input.Empty(); {
				var copyLength uint8
				var literal cryptobyte.String
				remainder := previous[min(len(expanded), len(previous)):]
				if !input.ReadUint8(&copyLength) || !input.ReadUint8LengthPrefixed(&literal) || int(copyLength) > len(remainder) {
					return fmt.Errorf("%w: record at index=%d has a truncated run", ErrInvalid, index)
				}
				expanded = append(append(expanded, remainder[:copyLength]...), literal...)
			}
			registration.Record = bytes.Clone(expanded)
		}
		previous = registration.Record
		if expandedLength += len(previous); expandedLength > maxExpandedLength {
			return fmt.Errorf("%w: records exceed maxExpandedLength=%d", ErrInvalid, maxExpandedLength)
		}
	}
	return nil
}
