package provider

import (
	"net/netip"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/fixture"
)

// FuzzStoredIntent checks that every intent that loads can be signed.
func FuzzStoredIntent(f *testing.F) {
	parameters, key := epoch.DefaultParameters(), fixture.DeriveKey("provider", 0)
	f.Add(codec.Encode(intent{Topic: "a"}))
	f.Add(codec.Encode(intent{Topic: "b", Advertisement: &Advertisement{Addresses: []string{"/ip4/192.0.2.1/tcp/1"}, Tags: []string{"gpu"}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var stored intent
		if codec.Decode(data, &stored) != nil {
			return
		}
		if validated, err := stored.validate(&parameters); err == nil {
			if _, err := record.Sign(key, validated.buildContent(1, publication{address: netip.MustParseAddrPort("[2001:db8::1]:4000")})); err != nil {
				t.Fatal(err)
			}
		}
	})
}
