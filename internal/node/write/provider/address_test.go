package provider

import (
	"net/netip"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/fixture"
)

// A record of format version 1 has no flags.
func TestDefaultAddressStaysDefaultInARecordWithoutFlags(t *testing.T) {
	stored, other := netip.MustParseAddrPort("192.0.2.1:4000"), netip.MustParseAddrPort("192.0.2.2:4000")
	for address, isCopy := range map[netip.AddrPort]bool{stored: true, other: false} {
		w := &worker{provider: &Provider{config: Config{GetPublicAddress: func() (unknown netip.AddrPort) { return unknown }}}}
		w.state.saved, w.state.IsCopy, w.grant.PublicAddress = &intent{Advertisement: &Advertisement{Lease: time.Minute}}, isCopy, stored
		signed, err := record.Sign(fixture.DeriveKey("provider", 0), record.Content{ExpiresAt: 60_000, Addresses: []string{record.FormatDefaultAddress(address)}})
		if err != nil {
			t.Fatal(err)
		}
		if recovered, err := w.recoverIntent(signed); err != nil || !recovered.usesPublicAddress() {
			t.Errorf("address=%s: err=%v; the default address has become an explicit one", address, err)
		}
	}
}
