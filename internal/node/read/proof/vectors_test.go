package proof

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/fixture"
)

const (
	vectorPath          = "../../../../spec/proof-vectors.json"
	vectorProviderCount = 14
	vectorSeed          = "round 1"
)

var updateVectors = flag.Bool("update-vectors", false, "rewrite "+vectorPath)

// vector is an element of "cases" in the file that spec/proofs.md describes.
type vector struct {
	Name       string            `json:"name"`
	IsValid    bool              `json:"valid"`
	Commitment map[string]string `json:"commitment,omitempty"`
	// Proof is an object, or the text of a file that JSON parsers would normalize.
	Proof any `json:"proof"`
}

func (v *vector) verify(genesis *epoch.Genesis) error {
	text, isText := v.Proof.(string)
	if !isText {
		text = string(must(json.Marshal(v.Proof)))
	}
	document, err := Parse([]byte(text))
	if err != nil {
		return err
	}
	if _, err = Verify(genesis, document); err != nil || v.Commitment == nil {
		return err
	}
	return errors.Join(document.CheckDigest(v.Commitment["digest"]), document.CheckSeed(v.Commitment["seed"]))
}

func TestPublishedVectors(t *testing.T) {
	if *updateVectors {
		writeVectors(t)
	}
	var file struct {
		Genesis json.RawMessage
		Cases   []vector
	}
	if err := json.Unmarshal(must(os.ReadFile(vectorPath)), &file); err != nil || len(file.Cases) == 0 {
		t.Fatalf("caseCount=%d: %v", len(file.Cases), err)
	}
	genesis := must(epoch.ParseGenesis(file.Genesis))
	for _, published := range file.Cases {
		if err := published.verify(genesis); (err == nil) != published.IsValid {
			t.Errorf("%s: err=%v, expected valid=%t. If an unreleased format has changed, run with -update-vectors", published.Name, err, published.IsValid)
		}
	}
}

// writeVectors writes one case per line.
func writeVectors(t *testing.T) {
	topic := certifyProviders(t, "vectors", fixture.NewPeers(4), vectorProviderCount, nil, editVectorContent)
	var lines [][]byte
	for _, built := range slices.Concat(buildValidVectors(topic), buildInvalidVectors(t, topic)) {
		t.Logf("%s: err=%v", built.Name, built.verify(topic.genesis))
		lines = append(lines, must(json.Marshal(built)))
	}
	content := fmt.Appendf(nil, "{\"genesis\": %s,\n\"cases\": [\n%s\n]}\n", must(json.Marshal(topic.genesis)), bytes.Join(lines, []byte(",\n")))
	if err := os.WriteFile(vectorPath, content, 0o600); err != nil {
		t.Fatal(err)
	}
}

// editVectorContent gives each option providers to tell apart. Every fourth record keeps format version 1.
func editVectorContent(index int, content *record.Content) {
	content.Tags, content.Capacity = []string{[]string{"cpu", "gpu", "tpu"}[index%3]}, uint64(index)
	if index%4 == 0 {
		return
	}
	provider := record.GetPublicKey(fixture.DeriveKey("provider", index))
	content.ChangedAt, content.Addresses = content.IssuedAt, []string{fmt.Sprintf("/ip4/192.0.2.%d/tcp/4001", index)}
	content.Endorsements = []record.Endorsement{
		must(record.EndorseOperator(fixture.DeriveKey("issuer", 0), content.Network, provider, 2*certifiedAt, fmt.Sprint("operator-", index%4))),
	}
}

func (c *certifiedTopic) buildDraw(rules Rules) *Document {
	return must(Draw(c.genesis, c.buildSnapshot(rules), vectorSeed))
}

func buildValidVectors(topic *certifiedTopic) []vector {
	draw, issuers := topic.buildDraw(Rules{Count: 3}), []record.PublicKey{record.GetPublicKey(fixture.DeriveKey("issuer", 0))}
	buildDraw := func(filter sampling.Filter, options sampling.Options) *Document {
		return topic.buildDraw(Rules{Count: 4, Filter: filter, Options: options})
	}
	return []vector{
		{"a receipt", true, nil, topic.buildReceipt(0)},
		{"a receipt of a withdrawal", true, nil, topic.buildReceipt(vectorProviderCount)},
		{"a sample", true, nil, topic.buildSample(certifiedAt + 1)},
		{"a snapshot", true, nil, topic.buildSnapshot(Rules{Count: 3})},
		{"a draw", true, map[string]string{"digest": draw.Digest, "seed": vectorSeed}, draw},
		{"a draw with a shortfall", true, nil, topic.buildDraw(Rules{Count: vectorProviderCount + 1})},
		{"a draw with an excluded tag", true, nil, buildDraw(sampling.Filter{ExcludedTags: []string{"cpu"}}, sampling.Options{})},
		{"a draw with a tag and a capacity", true, nil, buildDraw(sampling.Filter{RequiredTags: []string{"gpu"}, MinCapacity: 4}, sampling.Options{})},
		{"a draw with any_tags", true, nil, buildDraw(sampling.Filter{AnyTags: []string{"gpu", "tpu"}}, sampling.Options{})},
		{"a draw with reachable", true, nil, buildDraw(sampling.Filter{Reachable: true}, sampling.Options{})},
		{"a draw with reserve_count", true, nil, buildDraw(sampling.Filter{}, sampling.Options{ReserveCount: 2})},
		{"a draw with weight_cap", true, nil, buildDraw(sampling.Filter{}, sampling.Options{WeightCap: 8})},
		{"a draw with max_per_operator", true, nil, buildDraw(sampling.Filter{Issuers: issuers}, sampling.Options{MaxPerOperator: 1})},
	}
}

func buildInvalidVectors(t *testing.T, topic *certifiedTopic) []vector {
	draw, sample := topic.buildDraw(Rules{Count: 3, Options: sampling.Options{ReserveCount: 2}}), topic.buildSample(certifiedAt+1)
	certifySample := func(networkName string, editManifest func([]snapshot.ManifestEntry)) *Document {
		return certifyProviders(t, networkName, fixture.NewPeers(4), vectorProviderCount, editManifest).buildSample(certifiedAt)
	}
	foreign := certifySample("foreign", nil)
	foreign.Network = draw.Network
	vectors := []vector{
		{"a draw with another published seed", false, map[string]string{"digest": draw.Digest, "seed": "round 2"}, draw},
		{"a draw with another published digest", false, map[string]string{"digest": sample.Digest, "seed": vectorSeed}, draw},
		{"a sample in place of a draw", false, map[string]string{"digest": sample.Digest, "seed": sample.Seed}, sample},
		{"a sample of another network", false, nil, foreign},
		{"a sample with an incomplete shard", false, nil, certifySample("vectors", func(m []snapshot.ManifestEntry) { m[1].Incomplete = true })},
		{"a sample with a stale shard", false, nil, certifySample("vectors", func(m []snapshot.ManifestEntry) { m[1].Timestamp -= 11_000 })},
		{"a draw with a repeated key", false, nil, `{"providers":[],` + string(must(json.Marshal(draw)))[1:]},
	}
	alterations := listVectorAlterations(topic)
	for _, name := range slices.Sorted(maps.Keys(alterations)) {
		altered := copyThroughJSON(draw)
		alterations[name](altered)
		vectors = append(vectors, vector{"a draw with " + name, false, nil, altered})
	}
	return vectors
}

func listVectorAlterations(topic *certifiedTopic) map[string]func(*Document) {
	alterEvidence := func(alter func(*trustChain, *rankOpening)) func(*Document) {
		return func(d *Document) {
			var decoded evidence[[]rankOpening]
			_ = must(0, codec.Decode(d.Evidence, &decoded))
			alter(&decoded.Chain, &decoded.Body[0])
			d.Evidence = codec.Encode(decoded)
		}
	}
	return map[string]func(*Document){
		"another format":        func(d *Document) { d.Format = "cohortnet/proof/0" },
		"another topic":         func(d *Document) { d.Topic = "transcode-av1" },
		"a later snapshot time": func(d *Document) { d.SnapshotTime = d.SnapshotTime.Add(time.Millisecond) },
		"another digest":        func(d *Document) { d.Digest = strings.Repeat("0", 64) },
		"another seed":          func(d *Document) { d.Seed = "round 2" },
		"another count":         func(d *Document) { d.Rules.Count, d.Providers = 2, d.Providers[:2] },
		"a dropped member":      func(d *Document) { d.Providers = d.Providers[1:] },
		"reordered members":     func(d *Document) { slices.Reverse(d.Providers) },
		"a chosen member":       func(d *Document) { d.Providers[0] = topic.entries[vectorProviderCount].Record.Provider().String() },
		"a promoted reserve":    func(d *Document) { d.Providers[2], d.Reserves[0] = d.Reserves[0], d.Providers[2] },
		"fewer reserves":        func(d *Document) { d.Rules.ReserveCount, d.Reserves = 1, d.Reserves[:1] },
		"an added weight_cap":   func(d *Document) { d.Rules.WeightCap = 8 },
		"trailing evidence":     func(d *Document) { d.Evidence = append(d.Evidence, 0) },
		"a changed record":      alterEvidence(func(_ *trustChain, o *rankOpening) { o.Proof.Records[0][130]++ }),
		"another rank":          alterEvidence(func(_ *trustChain, o *rankOpening) { o.Ranks[0]++ }),
		"an inflated count":     alterEvidence(func(c *trustChain, _ *rankOpening) { c.Index.Summary.Manifest[0].Count++ }),
		"an unsigned header":    alterEvidence(func(c *trustChain, _ *rankOpening) { c.Header.Signatures = nil }),
		"a changed descriptor":  alterEvidence(func(c *trustChain, _ *rankOpening) { c.Descriptor[len(c.Descriptor)/2]++ }),
		"a false signer":        alterEvidence(func(c *trustChain, _ *rankOpening) { c.Index.Certificate.Multisignature.Signers.Add(3) }),
	}
}
