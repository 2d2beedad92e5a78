package proof

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/registration"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/fixture"
)

func assertInvalid(t *testing.T, topic *certifiedTopic, document *Document, description string) {
	t.Helper()
	if _, err := Verify(topic.genesis, document); !errors.Is(err, ErrInvalid) {
		t.Errorf("%s with %s: err=%v, expected ErrInvalid", document.Kind, description, err)
	}
}

func TestDocumentsVerifyOnlyInTheirNetwork(t *testing.T) {
	topic, foreign := certifyTopic(t, "test", nil), certifyTopic(t, "foreign", nil)
	expectedCounts := map[Kind]int{KindReceipt: 1, KindSample: 10, KindSnapshot: providerCount, KindDraw: 10}
	for _, document := range topic.buildDocuments() {
		report, err := Verify(topic.genesis, copyThroughJSON(document))
		if err != nil || len(report.Records) != expectedCounts[document.Kind] || report.SignerCount != 3 {
			t.Fatalf("%s: report=%+v, err=%v", document.Kind, report, err)
		}
		assertInvalid(t, foreign, document, "another genesis")
		document.Network = foreign.genesis.NetworkID().String()
		assertInvalid(t, foreign, document, "another genesis and a matching network claim")
	}
}

func TestAlteredClaimsAreRejected(t *testing.T) {
	topic := certifyTopic(t, "test", nil)
	outsider := topic.entries[providerCount].Record.Provider().String()
	alterations := map[string]func(*Document){
		"another format":    func(d *Document) { d.Format = "cohortnet/proof/2" },
		"another topic":     func(d *Document) { d.Topic = "transcode-av1" },
		"a later snapshot":  func(d *Document) { d.SnapshotTime = d.SnapshotTime.Add(time.Millisecond) },
		"a late lease time": func(d *Document) { d.CheckedAt = d.SnapshotTime.Add(shortLease * time.Millisecond) },
		"another digest":    func(d *Document) { d.Digest = strings.Repeat("0", 64) },
		"another seed":      func(d *Document) { d.Seed = strings.Repeat("1", 64) },
		"another count":     func(d *Document) { d.Rules = &Rules{Count: 9} },
		"another filter":    func(d *Document) { d.Rules = &Rules{Count: 10, Filter: sampling.Filter{ExcludedTags: []string{"x"}}} },
		"no rules":          func(d *Document) { d.Rules = nil },
		"kind draw":         func(d *Document) { d.Kind, d.CheckedAt = KindDraw, time.Time{} },
		"an added member":   func(d *Document) { d.Providers = append(d.Providers, outsider) },
		"a dropped member":  func(d *Document) { d.Providers = d.Providers[:max(len(d.Providers)-1, 0)] },
		"a changed member":  func(d *Document) { copy(d.Providers, []string{outsider}) },
		"swapped members":   func(d *Document) { slices.Reverse(d.Providers) },
	}
	for _, original := range topic.buildDocuments() {
		for description, alter := range alterations {
			altered := copyThroughJSON(original)
			if alter(altered); !bytes.Equal(must(json.Marshal(altered)), must(json.Marshal(original))) {
				assertInvalid(t, topic, altered, description)
			}
		}
	}
}

func TestAlteredEvidenceIsRejected(t *testing.T) {
	topic := certifyTopic(t, "test", nil)
	for description, alter := range map[string]func(*trustChain, *rankOpening){
		"swapped records":       func(_ *trustChain, o *rankOpening) { slices.Reverse(o.Proof.Records) },
		"a changed record":      func(_ *trustChain, o *rankOpening) { o.Proof.Records[0][130]++ },
		"a dropped record":      func(_ *trustChain, o *rankOpening) { o.Ranks, o.Proof.Records = o.Ranks[1:], o.Proof.Records[1:] },
		"another rank":          func(_ *trustChain, o *rankOpening) { o.Ranks[0]++ },
		"another shard":         func(_ *trustChain, o *rankOpening) { o.Shard++ },
		"a negative shard":      func(_ *trustChain, o *rankOpening) { o.Shard = -1 },
		"an inflated count":     func(a *trustChain, _ *rankOpening) { a.Index.Summary.Manifest[0].Count++ },
		"an unsigned header":    func(a *trustChain, _ *rankOpening) { a.Header.Signatures = nil },
		"a changed descriptor":  func(a *trustChain, _ *rankOpening) { a.Descriptor[len(a.Descriptor)/2]++ },
		"a signer that did not": func(a *trustChain, _ *rankOpening) { a.Index.Certificate.Multisignature.Signers.Add(3) },
	} {
		document := must(Draw(topic.genesis, topic.buildSnapshot(Rules{Count: 20}), "round 1"))
		var decoded evidence[[]rankOpening]
		if err := codec.Decode(document.Evidence, &decoded); err != nil {
			t.Fatal(err)
		}
		alter(&decoded.Chain, &decoded.Body[0])
		document.Evidence = codec.Encode(decoded)
		assertInvalid(t, topic, document, description)
	}
}

func TestPartialSnapshotsProveNothing(t *testing.T) {
	for description, edit := range map[string]func([]snapshot.ManifestEntry){
		"an incomplete shard": func(manifest []snapshot.ManifestEntry) { manifest[1].Incomplete = true },
		"a stale shard":       func(manifest []snapshot.ManifestEntry) { manifest[1].Timestamp -= 11_000 },
	} {
		topic := certifyTopic(t, "test", edit)
		assertInvalid(t, topic, topic.buildSample(certifiedAt), description)
		assertInvalid(t, topic, topic.buildSnapshot(Rules{Count: 1}), description)
	}
}

func TestDrawDependsOnlyOnDigestAndSeed(t *testing.T) {
	topic := certifyTopic(t, "test", nil)
	excluded := topic.entries[0].Record.Provider()
	source := topic.buildSnapshot(Rules{Count: 30, Filter: sampling.Filter{ExcludedProviders: []record.PublicKey{excluded}}})
	if source.Digest == topic.buildSnapshot(Rules{Count: 30}).Digest {
		t.Error("the digest does not commit to the filter")
	}
	// Of 59 providers, one is in none of 30 draws of 30 with probability below 59 * 2^-30.
	wasDrawn := map[string]bool{}
	for round := range 30 {
		draw := must(Draw(topic.genesis, source, fmt.Sprint(round)))
		repeated := must(Draw(topic.genesis, copyThroughJSON(source), fmt.Sprint(round)))
		if _, err := Verify(topic.genesis, copyThroughJSON(draw)); err != nil || draw.Digest != source.Digest || !slices.Equal(draw.Providers, repeated.Providers) {
			t.Fatalf("round=%d is not reproducible: err=%v", round, err)
		}
		for _, id := range draw.Providers {
			wasDrawn[id] = true
		}
	}
	if len(wasDrawn) != providerCount-1 || wasDrawn[excluded.String()] {
		t.Errorf("%d providers were drawn, expected all but the excluded one", len(wasDrawn))
	}
}

func TestParseRejectsKeysThatOtherParsersReadDifferently(t *testing.T) {
	for _, text := range []string{
		`{"providers": ["a"], "providers": ["b"]}`,
		`{"providers": ["a"], "Providers": ["b"]}`,
		`{"seed": "a", "\u017feed": "b"}`,
		`{"rules": {"count": 1, "count": 2}}`,
	} {
		if _, err := Parse([]byte(text)); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: err=%v, expected ErrMalformed", text, err)
		}
	}
}

func TestWithdrawalReceipt(t *testing.T) {
	topic := certifyTopic(t, "test", nil)
	if report := must(Verify(topic.genesis, topic.buildReceipt(providerCount))); !report.Records[0].IsWithdrawal() {
		t.Error("the receipt's record is not a withdrawal")
	}
}

func FuzzVerify(f *testing.F) {
	topic := certifyTopic(f, "test", nil)
	documents := topic.buildDocuments()
	for _, document := range documents {
		claims := *document
		claims.Evidence = nil
		f.Add(must(json.Marshal(claims)), document.Evidence)
	}
	f.Fuzz(func(t *testing.T, claims, evidence []byte) {
		document, err := Parse(claims)
		if err != nil {
			return
		}
		document.Evidence = evidence
		report, err := Verify(topic.genesis, document)
		if err != nil {
			return
		}
		for _, proven := range report.Records {
			if !slices.ContainsFunc(topic.entries, func(entry snapshot.Entry) bool { return bytes.Equal(entry.Record.Bytes(), proven.Bytes()) }) {
				t.Errorf("accepted a record of provider=%s that the cohort did not certify", proven.Provider())
			}
		}
	})
}

func TestReceiptNeedsOnlyALaterHeaderThatListsItsCohort(t *testing.T) {
	topic := certifyTopic(t, "test", nil)
	later := topic.header.Header
	later.Generation++
	position := topic.entries[0].ComputePosition()
	shard := later.Layout.FindShard(topic.root.Topic, position)
	receipt := &snapshot.Receipt{Index: topic.buildChain(shard).Index, Key: topic.state.GetShard(shard).ProveKey(position)}
	document := NewReceipt(topicName, &registration.Confirmation{
		Record: topic.entries[0].Record, Receipt: receipt,
		Header: new(fixture.NewDirectory().SignHeader(&later)), Cohort: must(later.VerifyDescriptor(0, topic.descriptor)),
	})
	if _, err := Verify(topic.genesis, document); err != nil {
		t.Error(err)
	}
}
