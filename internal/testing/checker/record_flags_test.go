package checker

import (
	"encoding/binary"
	"testing"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/history"
)

func TestCheckerAcceptsTheSameFlagsAsTheRecordFormat(t *testing.T) {
	signed, err := record.Sign(fixture.DeriveKey("provider", 0), record.Content{IssuedAt: 1000, ExpiresAt: 61_000, ChangedAt: 1000, Addresses: []string{"/ip4/192.0.2.1/udp/7000"}})
	if err != nil {
		t.Fatal(err)
	}
	flagsOffset := binary.Size(recordHeader{}) + 16 // The capacity and the content version precede the flags.
	for flags := range 256 {
		encoded := append(append([]byte(nil), signed.SignedBytes()...), signed.Signature()...)
		encoded[flagsOffset] = byte(flags)
		_, formatErr := record.Parse(encoded)
		if _, err := parseRecordHeader(&history.Record{SignedBytes: encoded}); (err == nil) != (formatErr == nil) {
			t.Errorf("flags=%#x: checker err=%v, record.Parse err=%v", flags, err, formatErr)
		}
	}
}
