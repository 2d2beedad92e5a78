package record_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/fixture"
)

func endorseOperator(t testing.TB, operator string) record.Endorsement {
	t.Helper()
	endorsement, err := record.EndorseOperator(fixture.DeriveKey("issuer", 1), buildContent().Network, record.GetPublicKey(deriveProviderKey()), 9_500, operator)
	if err != nil {
		t.Fatal(err)
	}
	return endorsement
}

func buildVersion2Content(t testing.TB) record.Content {
	content := buildContent()
	content.ChangedAt, content.Flags = 900, record.FlagDefaultAddress|record.FlagReachable
	content.Endorsements = append(content.Endorsements, endorseOperator(t, "größe"))
	return content
}

func TestVersion2RecordHasTheSpecifiedLayout(t *testing.T) {
	content := buildVersion2Content(t)
	signed, version1 := signContent(t, content), signContent(t, buildContent())
	data := signed.Bytes()
	if string(data[:12]) != "cohortnet/r2" || !bytes.Equal(data[12:132], version1.Bytes()[12:132]) || binary.BigEndian.Uint64(data[132:]) != 900 || data[140] != 3 {
		t.Errorf("fixed fields=%x", data[:141])
	}
	if actual := signed.Content(); !reflect.DeepEqual(actual, content) {
		t.Errorf("content=%+v, expected %+v", actual, content)
	}
	if assembled, err := record.Assemble(signed.Provider(), content, [ed25519.SignatureSize]byte(signed.Signature())); err != nil || !bytes.Equal(assembled.Bytes(), data) {
		t.Errorf("Assemble: err=%v, expected the signed record", err)
	}
	for offset, corrupted := range fixture.CorruptBytes(data) {
		if parsed, err := record.Parse(corrupted); err == nil {
			if _, err := record.VerifyAll(signed.Network(), signed.Topic(), []record.Record{parsed}); err == nil {
				t.Errorf("offset=%d: the corrupted record verifies", offset)
			}
		}
	}
	for length := range data {
		if parsed, err := record.Parse(data[:length]); err == nil && len(parsed.Endorsements()) == len(content.Endorsements) {
			t.Errorf("length=%d: the truncated record has all endorsements", length)
		}
	}
}

func TestSignRejectsInvalidVersion2Fields(t *testing.T) {
	for name, applyChange := range map[string]func(*record.Content){
		"content version after the issue time": func(c *record.Content) { c.ChangedAt = c.IssuedAt + 1 },
		"negative content version":             func(c *record.Content) { c.ChangedAt = -1 },
		"reachable without a default address":  func(c *record.Content) { c.Flags = record.FlagReachable },
		"unknown flag":                         func(c *record.Content) { c.Flags = 8 },
		"flags in format 1":                    func(c *record.Content) { c.ChangedAt, c.Endorsements = 0, nil },
		"operator in format 1":                 func(c *record.Content) { c.ChangedAt, c.Flags = 0, 0 },
		"long operator":                        func(c *record.Content) { c.Endorsements[1].Operator = strings.Repeat("x", 33) },
		"control character in the operator":    func(c *record.Content) { c.Endorsements[1].Operator = "a\n" },
		"five endorsements":                    func(c *record.Content) { c.Endorsements = make([]record.Endorsement, 5) },
	} {
		content := buildVersion2Content(t)
		applyChange(&content)
		if _, err := record.Sign(deriveProviderKey(), content); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: err=%v, expected ErrMalformed", name, err)
		}
	}
}

func TestLongestVersion1RecordFitsVersion2(t *testing.T) {
	content := buildContent()
	content.Endorsements = slices.Repeat(content.Endorsements, record.MaxEndorsementCount)
	content.Tags, content.Payload = slices.Repeat([]string{strings.Repeat("t", record.MaxTagLength)}, 11), nil
	content.Payload = make([]byte, record.MaxLength-len(signContent(t, content).Bytes()))
	content.ChangedAt = 1
	if signed := signContent(t, content); signed.CountedLength() != record.MaxLength || len(signed.Bytes()) != record.MaxEncodedLength {
		t.Errorf("countedLength=%d, length=%d", signed.CountedLength(), len(signed.Bytes()))
	}
	content.Endorsements[0] = endorseOperator(t, "x")
	if _, err := record.Sign(deriveProviderKey(), content); !errors.Is(err, codec.ErrMalformed) {
		t.Errorf("err=%v, expected the operator name to count", err)
	}
}

func TestRenewalsAndWithdrawalsDeriveFromVersion2Record(t *testing.T) {
	content := buildVersion2Content(t)
	previous := signContent(t, content)
	content.IssuedAt, content.ExpiresAt = content.IssuedAt+5, content.ExpiresAt+5
	withdrawal := record.Content{Network: content.Network, Topic: content.Topic, IssuedAt: 2_000, ExpiresAt: 2_000, ChangedAt: 2_000}
	repeated := withdrawal
	repeated.IssuedAt, repeated.ExpiresAt = 3_000, 3_000
	for _, next := range []record.Content{content, withdrawal, repeated} {
		expected := signContent(t, next)
		derived, err := previous.Renew(next.IssuedAt, [ed25519.SignatureSize]byte(expected.Signature()))
		if err == nil && expected.IsWithdrawal() {
			derived = derived.ConvertToWithdrawal()
		}
		if err != nil || !bytes.Equal(derived.Bytes(), expected.Bytes()) {
			t.Fatalf("issuedAt=%d: err=%v, derived=%x, expected %x", next.IssuedAt, err, derived.Bytes(), expected.Bytes())
		}
		previous = expected
	}
}

func TestOperatorNameIsSignedAndSurvivesText(t *testing.T) {
	content := buildVersion2Content(t)
	named := content.Endorsements[1]
	for operator, expected := range map[string][]record.Endorsement{named.Operator: {named}, "other": nil, "": nil} {
		content.Endorsements[1].Operator = operator
		if actual := signContent(t, content).ListVerifiedEndorsements([]record.PublicKey{named.Issuer}); !slices.Equal(actual, expected) {
			t.Errorf("operator=%q: verified=%v, expected %v", operator, actual, expected)
		}
	}
	var parsed record.Endorsement
	text, err := named.MarshalText()
	if err = errors.Join(err, parsed.UnmarshalText(text)); err != nil || parsed != named {
		t.Errorf("parsed=%+v, err=%v, expected %+v", parsed, err, named)
	}
	for _, malformed := range []string{string(text[:len(text)-4]), string(text) + "AAAA", string(text[:138]) + "AA"} {
		if err := parsed.UnmarshalText([]byte(malformed)); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("text=%s: err=%v, expected ErrMalformed", malformed, err)
		}
	}
}

func TestReachabilityFollowsFlagsAndAddresses(t *testing.T) {
	defaultForm := []string{"/ip4/192.0.2.1/udp/4001"}
	for index, test := range []struct {
		content  record.Content
		expected bool
	}{
		{record.Content{ChangedAt: 1, Addresses: defaultForm}, true},
		{record.Content{ChangedAt: 1, Addresses: defaultForm, Flags: record.FlagDefaultAddress}, false},
		{record.Content{ChangedAt: 1, Addresses: defaultForm, Flags: record.FlagDefaultAddress | record.FlagReachable}, true},
		{record.Content{ChangedAt: 1, Addresses: defaultForm, Flags: record.FlagUnconfirmed}, true},
		{record.Content{ChangedAt: 1, Addresses: defaultForm, Flags: record.FlagDefaultAddress | record.FlagUnconfirmed}, false},
		{record.Content{ChangedAt: 1}, false},
		{record.Content{Addresses: defaultForm}, false},
		{record.Content{Addresses: []string{"/ip6/2001:db8::1"}}, false},
		{record.Content{Addresses: []string{"/ip4/192.0.2.1/tcp/4001"}}, true},
		{record.Content{}, false},
	} {
		test.content.IssuedAt, test.content.ExpiresAt = 1, 2
		if actual := signContent(t, test.content).IsReachable(); actual != test.expected {
			t.Errorf("index=%d: IsReachable()=%t", index, actual)
		}
	}
}

func TestAdvertisementIgnoresOnlyFormatAndContentVersion(t *testing.T) {
	original := signContent(t, buildContent())
	for name, applyChange := range map[string]func(*record.Content){
		"":             func(*record.Content) {},
		"lease":        func(c *record.Content) { c.ExpiresAt++ },
		"topic":        func(c *record.Content) { c.Topic[0]++ },
		"capacity":     func(c *record.Content) { c.Capacity++ },
		"addresses":    func(c *record.Content) { c.Addresses = c.Addresses[1:] },
		"tags":         func(c *record.Content) { c.Tags = nil },
		"payload":      func(c *record.Content) { c.Payload = nil },
		"endorsements": func(c *record.Content) { c.Endorsements = nil },
		"reachability": func(c *record.Content) { c.Flags = record.FlagDefaultAddress },
	} {
		content := buildContent()
		content.ChangedAt = 1
		applyChange(&content)
		if changed := signContent(t, content); changed.HasSameAdvertisement(original) != (name == "") || changed.HasSameContent(original) {
			t.Errorf("changed field=%q: HasSameAdvertisement=%t", name, changed.HasSameAdvertisement(original))
		}
	}
}
