package epoch_test

import (
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
)

func FuzzDescriptorRoundTrip(f *testing.F) {
	addresses := epoch.AddressList{netip.MustParseAddrPort("192.0.2.1:4001"), netip.MustParseAddrPort("[2001:db8::1]:1")}
	expected := epoch.Descriptor{Members: epoch.MemberList{{Address: addresses[1]}, {Address: addresses[0]}}, Replicas: addresses}
	expected.Members[0].IdentityKey[31], expected.Members[1].SeatKey[95] = 1, 2
	var actual epoch.Descriptor
	if err := codec.Decode(codec.Encode(expected), &actual); err != nil || !reflect.DeepEqual(actual, expected) {
		f.Fatalf("descriptor=%+v, err=%v, expected %+v", actual, err, expected)
	}
	f.Add(codec.Encode(expected))
	f.Add(codec.Encode([]any{0, 0, []byte{6, 1}, nil, []byte{3, 0, 0, 0}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var first, second epoch.Descriptor
		if codec.Decode(encoded, &first) != nil {
			return
		}
		if err := codec.Decode(codec.Encode(first), &second); err != nil || string(codec.Encode(first)) != string(codec.Encode(second)) {
			t.Fatalf("descriptor=%+v, err=%v, expected %+v", second, err, first)
		}
	})
}

func BenchmarkVerifyDescriptor(b *testing.B) {
	address, parameters := netip.MustParseAddrPort("192.0.2.1:4001"), epoch.DefaultParameters()
	encoded := codec.Encode(epoch.Descriptor{
		Members:  slices.Repeat([]epoch.Member{{Address: address}}, parameters.CohortSize),
		Replicas: slices.Repeat([]netip.AddrPort{address}, parameters.ReplicaPoolSize),
	})
	header := epoch.Header{Cohorts: []epoch.CohortInfo{{Descriptor: epoch.HashDescriptor(encoded)}}}
	for b.Loop() {
		if _, err := header.VerifyDescriptor(0, encoded); err != nil {
			b.Fatal(err)
		}
	}
}
