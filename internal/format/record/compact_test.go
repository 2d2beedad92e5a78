package record

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/cohortnet/internal/format/codec"
)

func signCompactFixture(t testing.TB, content Content) []byte {
	t.Helper()
	content.IssuedAt += 1_800_000_000_000
	content.ExpiresAt += content.IssuedAt
	if content.ChangedAt != 0 {
		content.ChangedAt += content.IssuedAt
	}
	addresses := content.Addresses
	content.Addresses = nil
	unsigned, err := Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), content)
	if content.Addresses = addresses; err == nil { // Assemble also accepts an address that is no multiaddr.
		unsigned, err = Assemble(unsigned.Provider(), content, [ed25519.SignatureSize]byte(unsigned.Signature()))
	}
	if err != nil {
		t.Fatal(err)
	}
	return unsigned.Bytes()
}

func listCompactFixtures(t testing.TB) (records [][]byte) {
	for _, address := range []string{
		"/ip4/203.0.113.255/udp/65535", "/ip4/0.0.0.0/tcp/0/ws", "/ip4/192.0.2.1", "/ip4/192.0.2.01/udp/1", "/ip4/192.0.2.256/udp/1", "/ip4/192.0.2/udp/1",
		"/ip4/1.2.3.4.5/udp/1", "/ip4/192.0.2.1/udp/065", "/ip4/192.0.2.1/udp/65536", "/ip4/192.0.2.1/udp/655350", "/ip4/192.0.2.1/udp/", "/ip4/192.0.2.1/sctp/1",
		"/ip6/2001:db8::1/udp/4001/quic-v1", "/ip6/2001:DB8::1/udp/1", "/ip6/::ffff:1.2.3.4/tcp/1", "/ip6/1.2.3.4/tcp/1", "/ip6/fe80::1%eth0/udp/1", "/ip6/::1",
		"/dns4/example.com/tcp/443/wss", "/ip4/1.2.3.4/udp/1" + strings.Repeat("x", MaxAddressLength-18),
	} {
		records = append(records, signCompactFixture(t, Content{IssuedAt: -int64(len(records)), ExpiresAt: 300_000, Addresses: []string{address, address}, Tags: []string{"gpu"}}))
	}
	for index := range 5 { // more strings than the table holds
		var tags []string
		for tag := range MaxTagCount {
			tags = append(tags, fmt.Sprint("tag", 12*index+tag))
		}
		records = append(records, signCompactFixture(t, Content{Tags: tags, Capacity: ^uint64(0)}))
	}
	endorsements := slices.Repeat([]Endorsement{{ExpiresAt: 1}}, MaxEndorsementCount)
	valid := signCompactFixture(t, Content{ChangedAt: -5000, Flags: FlagDefaultAddress, Addresses: []string{"/ip4/192.0.2.1/udp/9"}, Endorsements: []Endorsement{{Operator: "a"}}})
	return append(records, valid, valid[:len(valid)-5], valid[:10], []byte{}, bytes.Repeat([]byte{1}, 2*MaxEncodedLength),
		signCompactFixture(t, Content{Topic: TopicID{1}, Payload: make([]byte, MaxPayloadLength), Endorsements: endorsements}),
		signCompactFixture(t, Content{ChangedAt: -1, Payload: []byte{0}}))
}

func encodeCompact(records [][]byte) (encoded []byte) {
	var encoder CompactEncoder
	for _, data := range records {
		encoded = encoder.AppendRecord(encoded, data)
	}
	return encoded
}

func decodeCompact(encoded []byte) (records [][]byte, _ error) {
	var decoder CompactDecoder
	r := codec.NewPackedReader(encoded)
	for r.Len() > 0 {
		records = append(records, decoder.AppendRecord(nil, &r))
	}
	return records, r.Finish("sequence")
}

func requireCompactRoundTrip(t *testing.T, records [][]byte) {
	t.Helper()
	if decoded, err := decodeCompact(encodeCompact(records)); err != nil || !slices.EqualFunc(decoded, records, bytes.Equal) {
		t.Fatalf("decoded=%q, err=%v, expected %q", decoded, err, records)
	}
}

func TestCompactEncodingRestoresSignedBytes(t *testing.T) {
	records := listCompactFixtures(t)
	requireCompactRoundTrip(t, records)
	slices.Reverse(records)
	requireCompactRoundTrip(t, records)
}

func TestCompactRecordLengths(t *testing.T) {
	for _, test := range []struct {
		content        Content
		expectedLength int
	}{
		{Content{Addresses: []string{"/ip4/203.0.113.25/udp/40001"}}, 109},
		{Content{Addresses: []string{"/ip6/2001:db8:1:2:3:4:5:6/udp/40001"}}, 121},
		{Content{Addresses: []string{"/ip4/203.0.113.25/tcp/40001/tls/ws"}, Tags: []string{"gpu", "europe"}}, 112},
		{Content{Addresses: []string{"/ip4/203.0.113.25/udp/40001"}, ChangedAt: -3_600_000, Flags: FlagDefaultAddress}, 114},
	} {
		test.content.ExpiresAt = 300_000
		first := signCompactFixture(t, test.content)
		test.content.IssuedAt = -140_000
		if length := len(encodeCompact([][]byte{first, signCompactFixture(t, test.content)})) - len(encodeCompact([][]byte{first})); length != test.expectedLength {
			t.Errorf("addresses=%q: length=%d, expected %d", test.content.Addresses, length, test.expectedLength)
		}
	}
}

func TestCompactDecoderRefusesOversizedRecord(t *testing.T) {
	encoded := encodeCompact([][]byte{signCompactFixture(t, Content{Addresses: []string{strings.Repeat("x", MaxAddressLength)}})})
	countsOffset := len(encoded) - MaxAddressLength - 3
	for _, addressCount := range []int{5, 6} { // Each repetition takes one byte.
		encoded[countsOffset] = byte(addressCount)
		records, err := decodeCompact(append(slices.Clip(encoded), bytes.Repeat([]byte{codeFirstIndex}, addressCount-1)...))
		if (err != nil) != (addressCount == 6) {
			t.Errorf("addressCount=%d: length=%d, err=%v", addressCount, len(records[0]), err)
		}
	}
}

func FuzzCompactEncoding(f *testing.F) {
	records := listCompactFixtures(f)
	for index := range records {
		f.Add(records[index])
		f.Add(encodeCompact(records[index:min(index+3, len(records))]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		requireCompactRoundTrip(t, [][]byte{records[0], data, data})
		decoded, err := decodeCompact(data)
		if err != nil {
			return
		}
		if slices.ContainsFunc(decoded, func(record []byte) bool { return len(record) > max(MaxEncodedLength, len(data)) }) {
			t.Fatal("a decoded record exceeds MaxEncodedLength")
		}
		requireCompactRoundTrip(t, decoded)
	})
}
