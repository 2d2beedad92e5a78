package proof

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/protocol/sampling"
)

func (c *certifiedTopic) drawWithReserves(reserveCount int) *Document {
	source := c.buildSnapshot(Rules{Count: 10, Options: sampling.Options{ReserveCount: reserveCount}})
	return copyThroughJSON(must(Draw(c.genesis, copyThroughJSON(source), "round 1")))
}

func TestMoreReservesExtendACommittedDraw(t *testing.T) {
	topic := certifyTopic(t, "test", nil)
	largest := topic.drawWithReserves(MaxCount - 10)
	for _, reserveCount := range []int{0, 1, 5, providerCount - 10} {
		draw := topic.drawWithReserves(reserveCount)
		if report := must(Verify(topic.genesis, draw)); len(report.Records) != 10+reserveCount || draw.Digest == largest.Digest {
			t.Errorf("reserveCount=%d: recordCount=%d, digest=%s, expected all records and a digest of its own", reserveCount, len(report.Records), draw.Digest)
		}
		if !slices.Equal(draw.Providers, largest.Providers) || !slices.Equal(draw.Reserves, largest.Reserves[:reserveCount]) {
			t.Errorf("reserveCount=%d: the draw is not a prefix of the largest one", reserveCount)
		}
	}
}

func TestAlteredReservesAndOptionsAreRejected(t *testing.T) {
	topic := certifyTopic(t, "test", nil)
	original := topic.drawWithReserves(3)
	for description, alter := range map[string]func(*Document){
		"swapped reserves":     func(d *Document) { slices.Reverse(d.Reserves) },
		"a dropped reserve":    func(d *Document) { d.Reserves = d.Reserves[:2] },
		"an added reserve":     func(d *Document) { d.Reserves = topic.drawWithReserves(4).Reserves },
		"a promoted reserve":   func(d *Document) { d.Providers, d.Reserves = append(d.Providers, d.Reserves[0]), d.Reserves[1:] },
		"a replaced member":    func(d *Document) { d.Providers[0], d.Reserves[0] = d.Reserves[0], d.Providers[0] },
		"fewer in the rules":   func(d *Document) { d.Rules.ReserveCount, d.Reserves = 2, d.Reserves[:2] },
		"a negative count":     func(d *Document) { d.Rules.ReserveCount = -1 },
		"a weight cap":         func(d *Document) { d.Rules.WeightCap = 1 },
		"an operator limit":    func(d *Document) { d.Rules.MaxPerOperator = 1 },
		"a reachable filter":   func(d *Document) { d.Rules.Filter.Reachable = true },
		"a filter for any tag": func(d *Document) { d.Rules.Filter.AnyTags = []string{"x"} },
	} {
		altered := copyThroughJSON(original)
		alter(altered)
		assertInvalid(t, topic, altered, description)
	}
	for _, document := range topic.buildDocuments() {
		document.Reserves = original.Reserves
		assertInvalid(t, topic, document, "reserves that its rules lack")
	}
}

// Earlier releases reject unknown keys, so they refuse exactly the documents that use an option.
func TestOnlyUsedOptionsAreInTheRulesAndTheDigest(t *testing.T) {
	topic := certifyTopic(t, "test", nil)
	base := Rules{Count: 10, Filter: sampling.Filter{Issuers: []record.PublicKey{topic.entries[0].Record.Provider()}}}
	plain := topic.buildSnapshot(base)
	for key, setOption := range map[string]func(*Rules){
		`"reserve_count"`:    func(r *Rules) { r.ReserveCount = 1 },
		`"weight_cap"`:       func(r *Rules) { r.WeightCap = 1 },
		`"max_per_operator"`: func(r *Rules) { r.MaxPerOperator = 1 },
		`"any_tags"`:         func(r *Rules) { r.Filter.AnyTags = []string{"x"} },
		`"reachable"`:        func(r *Rules) { r.Filter.Reachable = true },
	} {
		rules := base
		setOption(&rules)
		document := topic.buildSnapshot(rules)
		if bytes.Contains(must(json.Marshal(plain)), []byte(key)) || !bytes.Contains(must(json.Marshal(document)), []byte(key)) || document.Digest == plain.Digest {
			t.Errorf("key=%s: expected it, and another digest, only in the document with that option", key)
		}
		must(Verify(topic.genesis, copyThroughJSON(must(Draw(topic.genesis, document, "round 1")))))
	}
}

// Stored digests cover this encoding.
func TestRulesWithoutOptionsKeepTheirEncoding(t *testing.T) {
	rules := &Rules{Count: 10, Filter: sampling.Filter{RequiredTags: []string{"gpu"}, MinCapacity: 2}}
	expected := codec.Encode(map[string]any{"count": 10, "filter": map[string]any{"required_tags": []string{"gpu"}, "min_capacity": 2}})
	if actual := codec.Encode(rules); !bytes.Equal(actual, expected) {
		t.Errorf("encoding=%x, expected %x", actual, expected)
	}
}
