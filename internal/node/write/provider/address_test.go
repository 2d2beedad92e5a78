package provider

import (
	"net/netip"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/fixture"
)

// A record of format version 1 has no flags, and a release before protocol version 3 marked no issue time.
func TestDefaultAddressIsRecognizedInARecordWithoutFlags(t *testing.T) {
	stored, other := netip.MustParseAddrPort("192.0.2.1:4000"), netip.MustParseAddrPort("192.0.2.2:4000")
	for _, test := range []struct {
		address  netip.AddrPort
		issuedAt int64
		expected bool
	}{{stored, 0, true}, {stored, 1, true}, {other, 1, true}, {other, 0, false}} {
		w := &worker{provider: &Provider{config: Config{GetPublicAddress: func() (unknown netip.AddrPort) { return unknown }}}}
		w.state.saved, w.grant.PublicAddress = &intent{Advertisement: &Advertisement{Lease: time.Minute}}, stored
		content := record.Content{IssuedAt: test.issuedAt, ExpiresAt: test.issuedAt + 60_000, Addresses: []string{record.FormatDefaultAddress(test.address)}}
		signed, err := record.Sign(fixture.DeriveKey("provider", 0), content)
		if err != nil {
			t.Fatal(err)
		}
		if actual := w.hasDefaultAddress(signed); actual != test.expected {
			t.Errorf("address=%s, issuedAt=%d: hasDefaultAddress=%t, expected %t", test.address, test.issuedAt, actual, test.expected)
		}
	}
}

func TestRecordWithoutFlagsKeepsTheStoredOperatorNames(t *testing.T) {
	w := &worker{}
	w.state.saved = &intent{Advertisement: &Advertisement{Lease: time.Minute, Addresses: []string{"/dns4/a.example"}, Endorsements: []record.Endorsement{{Operator: "a"}}}}
	signed, err := record.Sign(fixture.DeriveKey("provider", 0), w.state.saved.buildContent(0, publication{}).ConvertToVersion1())
	if err != nil {
		t.Fatal(err)
	}
	if recovered, err := w.recoverIntent(signed); err != nil || !recovered.equals(w.state.saved) {
		t.Errorf("recovered=%+v, err=%v, expected the saved advertisement", recovered, err)
	}
}
