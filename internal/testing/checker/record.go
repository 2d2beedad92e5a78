package checker

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"example.com/cohortnet/internal/testing/history"
)

const (
	recordMagic         = "cohortnet/r1"
	version2RecordMagic = "cohortnet/r2"

	// maxPrefixDepth base-4 digits are the first byte of SHA-256(topic, provider).
	maxPrefixDepth = 4
	positionCount  = 1 << (2 * maxPrefixDepth)
)

type (
	topicID   = [sha256.Size]byte
	publicKey = [ed25519.PublicKeySize]byte
)

// recordHeader is the fixed-size start of a record's signed bytes, which both formats share.
type recordHeader struct {
	Magic         [len(recordMagic)]byte
	Network       [32]byte
	Topic         topicID
	Provider      publicKey
	Sequence      int64 // also the issue time in Unix milliseconds
	ExpiresMillis int64
}

func parseRecordHeader(record *history.Record) (recordHeader, error) {
	var header recordHeader
	if _, err := binary.Decode(record.SignedBytes, binary.BigEndian, &header); err != nil {
		return header, fmt.Errorf("parse record: length=%d: %w", len(record.SignedBytes), err)
	}
	switch string(header.Magic[:]) {
	case recordMagic:
		return header, nil
	case version2RecordMagic:
		return header, checkVersion2Fields(record.SignedBytes[binary.Size(header):], header.Sequence)
	}
	return header, fmt.Errorf("parse record: format=%q, expected %q or %q", header.Magic, recordMagic, version2RecordMagic)
}

// version2Fields follow the recordHeader in the second format.
type version2Fields struct {
	Capacity  uint64
	ChangedAt int64
	Flags     uint8
}

// checkVersion2Fields checks data, which follows the recordHeader of a record with sequence.
func checkVersion2Fields(data []byte, sequence int64) error {
	var fields version2Fields
	if _, err := binary.Decode(data, binary.BigEndian, &fields); err != nil {
		return fmt.Errorf("parse record: remainingLength=%d: %w", len(data), err)
	}
	if fields.ChangedAt < 1 || fields.ChangedAt > sequence || !slices.Contains([]uint8{0, 1, 3, 4, 5, 7}, fields.Flags) {
		return fmt.Errorf("parse record: changedAt=%d, sequence=%d, flags=%#x", fields.ChangedAt, sequence, fields.Flags)
	}
	return nil
}

func hasValidSignature(record *history.Record, header *recordHeader) bool {
	return ed25519.Verify(header.Provider[:], record.SignedBytes, record.Signature)
}

// verifyRecord parses record and checks everything that does not depend on the lookup.
// isVerified states that hasValidSignature has already accepted it.
func verifyRecord(record *history.Record, networkID []byte, isVerified bool) (recordHeader, error) {
	header, err := parseRecordHeader(record)
	switch {
	case err != nil:
		return header, err
	case !bytes.Equal(record.PublicKey, header.Provider[:]):
		return header, fmt.Errorf("publicKey=%x differs from the signed key", record.PublicKey)
	case len(record.Signature) != ed25519.SignatureSize || !isVerified && !hasValidSignature(record, &header):
		return header, fmt.Errorf("signature=%.8x is invalid", record.Signature)
	case !bytes.Equal(header.Network[:], networkID):
		return header, fmt.Errorf("network=%.8x, expected %.8x", header.Network, networkID)
	case header.isWithdrawal():
		return header, fmt.Errorf("sequence=%d is a withdrawal", header.Sequence)
	}
	return header, nil
}

func (h *recordHeader) isWithdrawal() bool { return h.ExpiresMillis == h.Sequence }

func (h *recordHeader) getExpiry() history.Time { return history.Time(h.ExpiresMillis * 1000) }

// computePosition returns the provider's prefix at maxPrefixDepth as a number.
func (h *recordHeader) computePosition() int {
	return int(sha256.Sum256(slices.Concat(h.Topic[:], h.Provider[:]))[0])
}

// parsePrefix returns the positions [first, end) that a string of base-4 digits selects.
func parsePrefix(prefix string) (first, end int, err error) {
	if len(prefix) > maxPrefixDepth || strings.Trim(prefix, "0123") != "" {
		return 0, 0, fmt.Errorf("prefix=%q, expected at most %d base-4 digits", prefix, maxPrefixDepth)
	}
	width := positionCount
	for _, digit := range prefix {
		width /= 4
		first += int(digit-'0') * width
	}
	return first, first + width, nil
}
