package provider

import (
	"net/netip"
	"testing"

	"example.com/cohortnet/internal/format/record"
)

// After a rollback, the previous release renews without marking its records or rewriting the file.
func TestStoredDefaultAddressStaysDefaultInAnUnmarkedRecord(t *testing.T) {
	address := netip.MustParseAddrPort("192.0.2.1:4000")
	w := &worker{state: topicState{saved: &intent{Advertisement: &Advertisement{}}, isTracked: true}}
	w.grant.PublicAddress = address
	if !w.hasDefaultAddress(record.Content{IssuedAt: 2, Addresses: []string{formatMultiaddr(address)}}) {
		t.Error("the default address has become an explicit one")
	}
}
