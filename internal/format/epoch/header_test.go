package epoch_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/netip"
	"strings"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/fixture"
)

func buildAuthority(keyIndex int) epoch.Authority {
	return epoch.Authority{Key: record.GetPublicKey(fixture.DeriveKey("authority", keyIndex)), Address: netip.MustParseAddrPort("127.0.0.1:1")}
}

func buildGenesis(t testing.TB) *epoch.Genesis {
	t.Helper()
	genesis := &epoch.Genesis{Version: epoch.GenesisVersion, Name: "test", Parameters: epoch.DefaultParameters()}
	for index := range 4 {
		genesis.Authorities = append(genesis.Authorities, buildAuthority(index))
	}
	if err := genesis.Finalize(); err != nil {
		t.Fatal(err)
	}
	return genesis
}

// signDigest signs with each key, in the name of the authority at keyIndex modulo 4.
func signDigest(digest merkle.Hash, keyIndexes ...int) (signatures []epoch.AuthoritySignature) {
	for _, keyIndex := range keyIndexes {
		signatures = append(signatures, epoch.SignAsAuthority(keyIndex%4, fixture.DeriveKey("authority", keyIndex), digest))
	}
	return signatures
}

// buildSignedHeader returns a header issued after key 4 has replaced key 0.
func buildSignedHeader(genesis *epoch.Genesis, keyIndexes ...int) *epoch.SignedHeader {
	directory := fixture.NewDirectory()
	directory.Network = genesis.NetworkID()
	header := directory.AddGeneration(1_000, 2_000, []epoch.ShardID{epoch.GetRootShard(record.TopicID{1})}, fixture.NewPeers(1))
	replacement := epoch.Replacement{Successor: buildAuthority(4)}
	replacement.Signatures = signDigest(replacement.ComputeDigest(genesis.NetworkID(), 0), 1, 2, 3)
	header.Replacements = []epoch.Replacement{replacement}
	header.TicketSigners = genesis.ListTicketSigners(header.Replacements)
	return &epoch.SignedHeader{Header: *header, Signatures: signDigest(header.ComputeDigest(), keyIndexes...)}
}

func TestHeaderNeedsQuorumOfCurrentAuthorities(t *testing.T) {
	genesis := buildGenesis(t)
	genuine := buildSignedHeader(genesis, 4, 1, 2)
	if _, err := genesis.VerifyHeader(genuine); err != nil {
		t.Fatal(err)
	}
	for name, keyIndexes := range map[string][]int{"too few": {1, 2}, "repeated": {1, 2, 2}, "replaced": {0, 1, 2}, "unknown": {1, 2, 7}} {
		if _, err := genesis.VerifyHeader(buildSignedHeader(genesis, keyIndexes...)); err == nil {
			t.Errorf("header with %s signers verified", name)
		}
	}
	for offset, corrupted := range fixture.CorruptElements(genuine) {
		if _, err := genesis.VerifyHeader(corrupted); err == nil {
			t.Errorf("header corrupted at offset=%d verified", offset)
		}
	}
}

func TestDescriptorRejectsEachCorruption(t *testing.T) {
	directory, peers := fixture.NewDirectory(), fixture.NewPeers(4)
	header := directory.AddGeneration(0, 1, nil, peers[:2], peers[2:])
	encoded := codec.Encode(directory.FindCohort(epoch.CohortID{Generation: 1}).Descriptor)
	for index := -1; index <= 2; index++ {
		if _, err := header.VerifyDescriptor(index, encoded); (err == nil) != (index == 0) {
			t.Errorf("descriptor 0 at index=%d: VerifyDescriptor = %v", index, err)
		}
	}
	for offset, corrupted := range fixture.CorruptBytes(encoded) {
		if _, err := header.VerifyDescriptor(0, corrupted); err == nil {
			t.Errorf("descriptor corrupted at offset=%d verified", offset)
		}
	}
}

func TestTicketBindsKeyTopicAndExpiry(t *testing.T) {
	header, topic := &buildSignedHeader(buildGenesis(t)).Header, record.TopicID{1}
	for name, test := range map[string]struct {
		providerIndex int
		topic         record.TopicID
		issuedAt      int64
		keyIndexes    []int
	}{
		"valid":              {0, topic, 99, []int{1, 3}},
		"another key":        {1, topic, 99, []int{1, 3}},
		"another topic":      {0, record.TopicID{2}, 99, []int{1, 3}},
		"expired":            {0, topic, 100, []int{1, 3}},
		"one authority":      {0, topic, 99, []int{1}},
		"repeated authority": {0, topic, 99, []int{1, 1}},
	} {
		ticket, batch := epoch.Ticket{ExpiresAt: 100}, record.NewBatch(2)
		ticket.Signatures = signDigest(ticket.ComputeDigest(header.Network, record.GetPublicKey(fixture.DeriveKey("provider", 0)), topic), test.keyIndexes...)
		presented := fixture.NewDirectory().NewEntry(test.providerIndex, test.topic, test.issuedAt, 0).Record
		if err := errors.Join(header.QueueTicket(batch, codec.Encode(ticket), presented), batch.Verify()); (err == nil) != (name == "valid") {
			t.Errorf("%s: error=%v", name, err)
		}
	}
}

func TestPaddedTicketIsRejected(t *testing.T) {
	directory := fixture.NewDirectory()
	header, entry := directory.AddGeneration(0, 1, nil, fixture.NewPeers(1)), directory.NewEntry(0, record.TopicID{}, 0, 0)
	var ticket epoch.Ticket
	if err := codec.Decode(entry.Ticket, &ticket); err != nil {
		t.Fatal(err)
	}
	for _, paddingLength := range []int{0, 1, 1 << 20} {
		signature := append(ticket.Signatures[0].Signature[:], make([]byte, paddingLength)...)
		encoded := codec.Encode(map[int]any{1: ticket.Slot, 2: ticket.ExpiresAt, 3: ticket.UnitCount, 4: [][]any{{ticket.Signatures[0].Authority, signature}}})
		if err := header.QueueTicket(record.NewBatch(1), encoded, entry.Record); (err == nil) != (paddingLength == 0) {
			t.Errorf("paddingLength=%d: error=%v", paddingLength, err)
		}
	}
}

func TestParseGenesis(t *testing.T) {
	genesis := buildGenesis(t)
	encoded, _ := json.MarshalIndent(genesis, "", " ")
	reformatted := "\ufeff" + strings.NewReplacer("\n", "\r\n", "cohort_size", "Cohort_Size").Replace(string(encoded))
	if parsed, err := epoch.ParseGenesis([]byte(reformatted)); err != nil || parsed.NetworkID() != genesis.NetworkID() {
		t.Errorf("BOM, CRLF or letter case changed the network ID, error=%v", err)
	}
	for _, test := range []struct{ before, after, expected string }{
		{`"version": 1`, `"version": 2`, "version=2"},
		{`"cohort_size": 160`, `"cohort_size": 0`, "cohort_size=0"},
		{`"cohort_size"`, `"cohort_sise"`, "cohort_sise"},
		{buildAuthority(1).Key.String(), buildAuthority(0).Key.String(), "authorities[1]"},
	} {
		_, err := epoch.ParseGenesis(bytes.Replace(encoded, []byte(test.before), []byte(test.after), 1))
		if !errors.Is(err, codec.ErrMalformed) || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("ParseGenesis = %v, expected ErrMalformed naming %q", err, test.expected)
		}
	}
}

func FuzzParseGenesis(f *testing.F) {
	encoded, _ := json.Marshal(buildGenesis(f))
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := epoch.ParseGenesis(data)
		if err != nil {
			return
		}
		data, _ = json.Marshal(first)
		if second, err := epoch.ParseGenesis(data); err != nil || second.NetworkID() != first.NetworkID() {
			t.Errorf("writing and reading the genesis changed its network ID, error=%v", err)
		}
	})
}

func FuzzVerifyHeader(f *testing.F) {
	genesis := buildGenesis(f)
	genuine := buildSignedHeader(genesis, 4, 1, 2)
	f.Add(codec.Encode(genuine))
	f.Fuzz(func(t *testing.T, data []byte) {
		var signed epoch.SignedHeader
		if codec.Decode(data, &signed) != nil {
			return
		}
		if header, err := genesis.VerifyHeader(&signed); err == nil && header.ComputeDigest() != genuine.Header.ComputeDigest() {
			t.Error("a header verified that no quorum signed")
		}
	})
}
