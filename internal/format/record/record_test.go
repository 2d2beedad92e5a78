package record_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/fixture"
)

func deriveProviderKey() ed25519.PrivateKey { return fixture.DeriveKey("provider", 0) }

func buildContent() record.Content {
	network := record.NetworkID{1}
	return record.Content{
		Network: network, Topic: record.TopicID{2}, IssuedAt: 1_000, ExpiresAt: 31_000, Capacity: 7,
		Addresses:    []string{"/ip4/127.0.0.1/tcp/4001", "/ip6/::1/udp/4001/quic-v1"},
		Tags:         []string{"gpu", "größe"},
		Payload:      []byte{0, 1, 2},
		Endorsements: []record.Endorsement{record.Endorse(fixture.DeriveKey("issuer", 0), network, record.GetPublicKey(deriveProviderKey()), 9_000)},
	}
}

func readContent(r record.Record) record.Content {
	return record.Content{
		Network: r.Network(), Topic: r.Topic(), IssuedAt: r.IssuedAt(), ExpiresAt: r.ExpiresAt(), Capacity: r.Capacity(),
		Addresses: r.Addresses(), Tags: r.Tags(), Payload: r.Payload(), Endorsements: r.Endorsements(),
	}
}

func signContent(t testing.TB, content record.Content) record.Record {
	t.Helper()
	signed, err := record.Sign(deriveProviderKey(), content)
	if err != nil {
		t.Fatal(err)
	}
	return signed
}

func TestSignedRecordKeepsContent(t *testing.T) {
	content := buildContent()
	r := signContent(t, content)
	if actual := readContent(r); !reflect.DeepEqual(actual, content) {
		t.Errorf("content = %+v, expected %+v", actual, content)
	}
	if provider := r.Provider(); !ed25519.Verify(provider[:], r.SignedBytes(), r.Signature()) {
		t.Error("crypto/ed25519 rejects the signature")
	}
	if !r.IsLive(30_999) || r.IsLive(31_000) || r.IsWithdrawal() {
		t.Error("the lease must end exactly at ExpiresAt")
	}
	content.ExpiresAt = content.IssuedAt
	if withdrawal := signContent(t, content); !withdrawal.IsWithdrawal() || withdrawal.IsLive(0) {
		t.Error("a withdrawal must never be live")
	}
}

func TestVerifyAllRejectsEachCorruption(t *testing.T) {
	r := signContent(t, buildContent())
	if verified, err := record.VerifyAll(r.Network(), r.Topic(), []record.Record{r, r}); err != nil || len(verified) != 2 {
		t.Fatalf("VerifyAll of genuine records: %v", err)
	}
	for offset, data := range fixture.CorruptBytes(r.Bytes()) {
		corrupted, err := record.Parse(data)
		if err != nil {
			continue
		}
		expected := record.ErrInvalidSignature
		if corrupted.Network() != r.Network() || corrupted.Topic() != r.Topic() {
			expected = record.ErrWrongScope
		}
		_, err = record.VerifyAll(r.Network(), r.Topic(), []record.Record{r, corrupted, r})
		if !errors.Is(err, expected) || corrupted.Provider().VerifySignature(corrupted.SignedBytes(), corrupted.Signature()) {
			t.Errorf("offset=%d: VerifyAll = %v, expected %v and a failed single verification", offset, err, expected)
		}
	}
}

// Verifiers differ on small-order points. If batch and single verification did too, one provider
// could make members disagree on a record.
func TestBatchAgreesWithSingleVerificationOnSmallOrderPoints(t *testing.T) {
	nonCanonicalIdentity := [32]byte(slices.Concat([]byte{0xee}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	points := [][32]byte{{}, {1}, {31: 0x80}, nonCanonicalIdentity}
	for _, key := range points {
		for _, commitment := range points {
			signature, batch := append(commitment[:], make([]byte, 32)...), record.NewBatch(2)
			batch.AddRecord(signContent(t, buildContent()))
			batch.Add(key, []byte("message"), signature)
			if isValid := record.PublicKey(key).VerifySignature([]byte("message"), signature); isValid != (batch.Verify() == nil) {
				t.Errorf("key=%x, R=%x: single verification returned %t, the batch the opposite", key, commitment, isValid)
			}
		}
	}
}

func TestSignNamesTheInvalidField(t *testing.T) {
	for expected, edits := range map[string][]func(*record.Content){
		"address": {
			func(c *record.Content) { c.Addresses = []string{"localhost:4001"} },
			func(c *record.Content) { c.Addresses = slices.Repeat(c.Addresses[:1], record.MaxAddressCount+1) },
		},
		"tag": {
			func(c *record.Content) { c.Tags = []string{""} },
			func(c *record.Content) { c.Tags = []string{"\x1b[2J"} },
			func(c *record.Content) { c.Tags = []string{"\xff"} },
			func(c *record.Content) { c.Tags = []string{strings.Repeat("x", record.MaxTagLength+1)} },
			func(c *record.Content) { c.Tags = slices.Repeat([]string{"x"}, record.MaxTagCount+1) },
		},
		"payload":     {func(c *record.Content) { c.Payload = make([]byte, record.MaxPayloadLength+1) }},
		"endorsement": {func(c *record.Content) { c.Endorsements = make([]record.Endorsement, record.MaxEndorsementCount+1) }},
		"expiresAt": {
			func(c *record.Content) { c.ExpiresAt = c.IssuedAt - 1 },
			func(c *record.Content) { c.ExpiresAt = 1 << 62 },
			func(c *record.Content) { c.IssuedAt = -1 },
		},
	} {
		for i, edit := range edits {
			content := buildContent()
			edit(&content)
			if _, err := record.Sign(deriveProviderKey(), content); !errors.Is(err, codec.ErrMalformed) || !strings.Contains(err.Error(), expected) {
				t.Errorf("case=%d: Sign = %v, expected ErrMalformed naming %q", i, err, expected)
			}
		}
	}
}

func TestSupersedesIsStrictTotalOrder(t *testing.T) {
	var records []record.Record
	for i := range 9 {
		records = append(records, signContent(t, record.Content{IssuedAt: int64(i / 3), ExpiresAt: int64(20 - i)}))
	}
	ranks := map[int]bool{}
	for i, a := range records {
		rank := 0
		for j, b := range records {
			if a.Supersedes(b) != (i != j && !b.Supersedes(a)) || a.IssuedAt() > b.IssuedAt() && !a.Supersedes(b) {
				t.Errorf("records %d and %d are ordered inconsistently", i, j)
			}
			if a.Supersedes(b) {
				rank++
			}
		}
		ranks[rank] = true
	}
	if len(ranks) != len(records) {
		t.Error("the order is not transitive")
	}
}

func TestPeerIDRoundTrip(t *testing.T) {
	for _, key := range []record.PublicKey{{}, record.GetPublicKey(deriveProviderKey()), record.PublicKey(bytes.Repeat([]byte{0xff}, 32))} {
		if parsed, err := record.ParsePublicKey(key.String()); err != nil || parsed != key || !strings.HasPrefix(key.String(), "12D3KooW") {
			t.Errorf("peer ID %s parsed as %s, error=%v", key, parsed, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(signContent(f, buildContent()).Bytes())
	f.Add(signContent(f, record.Content{}).Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		r, err := record.Parse(data)
		if err != nil {
			return
		}
		// A record has one encoding, so its content under the same public key reproduces the signed bytes.
		provider := r.Provider()
		rebuilt, err := record.Sign(append(deriveProviderKey().Seed(), provider[:]...), readContent(r))
		if err != nil && len(r.Addresses()) > 0 {
			return // Sign, unlike Parse, requires multiaddr syntax
		}
		if err != nil || !bytes.Equal(rebuilt.SignedBytes(), r.SignedBytes()) {
			t.Errorf("content has another encoding, error=%v", err)
		}
	})
}

func FuzzParseText(f *testing.F) {
	endorsement, _ := buildContent().Endorsements[0].MarshalText()
	for _, text := range []string{"", "transcode-av1", "a\nb", "sha256:" + strings.Repeat("ab", 32), record.PublicKey{1}.String(), string(endorsement)} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if key, err := record.ParsePublicKey(text); err == nil && key.String() != text {
			t.Errorf("peer ID %q became %q", text, key)
		}
		topic, err := record.NewTopicID(text)
		isExpected := topic == sha256.Sum256([]byte(text)) || strings.EqualFold(text, "sha256:"+topic.String())
		if err == nil && (!isExpected || text == "" || strings.Contains(text, "\n")) {
			t.Errorf("NewTopicID(%q) = %s", text, topic)
		}
		if err := new(record.Endorsement).UnmarshalText([]byte(text)); err != nil && !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("UnmarshalText = %v, expected ErrMalformed", err)
		}
	})
}
